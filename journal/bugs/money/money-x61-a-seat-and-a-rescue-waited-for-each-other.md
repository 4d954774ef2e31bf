# A seat and a rescue waited for each other again (money-x61)

The fix of [money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md#a-shard-that-has-not-heard-of-the-change) opened a new way into this.

**How it showed.** In an independent review of that fix. Shard B has two liars and a dead validator, whose key is set aside. Shard C loses three validators before it has confirmed that.
The key is counted again, and the operators order C's rescue. Neither order was ever done.

**Cause.** The rescue waited for B to show that it had heard of the halt, and B has no five who attest until its standby sits. No seating is meant to wait for a shard that awaits its charter ([meet-x3](meet-x3-a-key-that-stays-set-aside.md)).
But that held only while the key was set aside. Before then, or once it had been counted again, the seating waited for C because C was marked stalled.

**Fix** (X5, `governance/seats.rs`). The exception holds at both stages. It is safe for the same reasons.

**Test.** `a_dead_key_that_was_counted_again_leaves_once_the_shard_is_rescued`, in `client/tests/governed/attesting.rs`, waits in vain without the fix.
In `standstills.rs`, `nor_by_one_that_was_set_aside_only_after_it_had_halted` shows the rescued shard a slice by the key that has left.

**Cost.** A key may now be set aside just before a charter. If the rescued shard is then slow to start, a ledger shard's key is counted again.
