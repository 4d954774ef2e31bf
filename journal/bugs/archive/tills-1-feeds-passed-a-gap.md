# Both SDKs' feeds passed a gap in silence (tills-1)

**Found by** an independent tester of the clients. Of six paid orders, a shop heard of the last.

**Cause.** The iterators gave a page's items, and dropped its `whole_since`. The command warned only of a gap that was there at its first page.

**Fix.** They fail with `gap` if they start before `whole_since`, unless told to go on. A feed without a start begins at the genesis, so a recovered network's works as before.
The command warns whenever `whole_since` changes.

**Cost.** A feed stops at a gap in which its account had no movement, since nobody can know that.

**The same mistake,** found by a review: TypeScript took a statement without the header `Unchecked` for checked. It now takes only `false` for that, as Python and the command do.

**Tests.** `sdk/python/tests/test_feed.py`, and the last two of `sdk/typescript/test/archive.test.ts`.
