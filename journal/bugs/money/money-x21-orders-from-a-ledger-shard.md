# A ledger shard's stream could carry governance's orders (money-x21)

**How it showed.** In an independent review of [money-x14](money-x14-a-closed-shard-took-false-orders.md). Shards A and B retire in one block, so neither waits for the other.
A's reports arrive, but it hears nothing, and an archive lacks its last blocks. Five of B's keys send it a change of the directory: A has retired, and the archives need nothing of it.
Three of A's validators erased their keys and left, though they were to stay until the archive had those blocks (N3).

**Cause.** A shard obeyed a change or an order from any stream. The fix of money-x14 made that rarer, and left it possible.

**Fix** (X5, `protocol/stream.rs`). A slice is invalid if it holds a change or an order and is not from governance, a confirmation and is not to governance, or a parcel and is from or to governance.
So the lost keys of a rescue give no orders either.

**Test.** `nor_does_one_that_has_retired_with_the_other_…` in `client/tests/governed/standstills.rs`. The false order in the test of money-x14 is now refused anyway, so that test also asserts the wait.

**Cost.** None. No honest shard sent such entries.
