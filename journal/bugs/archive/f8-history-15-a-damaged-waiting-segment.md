# One flipped bit in a segment that waited for the store ended the archive (f8-history-15)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** It ended 19 times in 40 s, although validators still had those blocks.

**Cause.** The thread that stores files bore only failures of storage, and took them in order.

**Fix.** A damaged file stays in the folder, the others go on, and it is a hole like any other.

**Test.** `custody::a_segment_that_is_damaged_while_it_waits_for_the_store_holds_up_no_other`.

**Cost.** None.
