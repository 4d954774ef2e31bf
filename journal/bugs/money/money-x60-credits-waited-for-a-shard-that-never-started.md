# One shard's credits waited for another that never started (money-x60)

It came with the fix of [money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md#a-shard-that-has-not-heard-of-the-change).

**How it showed.** In an independent review of that fix. A key of shard B is set aside. Just then a shard is added, whose validators do not start.
A took none of B's credits until the new shard started, though neither A nor B had a fault.

**Cause.** The seating waits for the new shard too. A key is counted again once an awaited shard has been marked stalled for 10 s ([meet-x3](meet-x3-a-key-that-stays-set-aside.md)).
But a shard that is being founded is never marked.

**Fix** (X5, `governance/seats.rs`). The key is also counted again if such a shard has not started within that time.

**Test.** `nor_does_a_shard_that_is_added_meanwhile_and_does_not_start`, in `client/tests/governed/attesting.rs`, waits in vain for the credit without the fix.

**Cost.** Such a seating repeats its two exchanges once the shard has started.
