# A rejoin on a false branch let a validator sign twice on the true one (money-x38)

**Fixed, unless the true log has a rejoin of that validator in a later epoch. That case is open, as part of money-x32.**

**How it showed.** In an independent review of [money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md). Two honest validators of B miss a replacement. A third loses its disk and all news of the change.
The key that has left and two liars let it rejoin on a false branch, beside the first two. Then the liars give all three a snapshot of the true log, from a few seconds ago.

Those five went on from that snapshot, under the true `signers`. The third had already signed other blocks at those heights. Shard A and governance had heard everything, and A still took their credit.
The shards held 64,000,001 of a supply of 64,000,000.

**Cause.** A final rejoin shows that a validator has signed nothing in later epochs of that branch (R3). The validator stayed cleared when a snapshot took it to another.

**Fix** (R3, `validator/catch_up/mod.rs`). A validator whose log has a rejoin of its own refuses a snapshot that has neither that rejoin nor a later one of its own. A rescue can clear a seat's rejoins, so the rule does not reach across one.

**Test.** `a_validator_that_has_rejoined_on_a_false_branch_takes_no_snapshot_of_the_true_one`, in `client/tests/governed/standstills.rs`, makes money without the fix.

**Cost.** Such a validator stays on the false branch, and logs that one of the two is false. It is one of its shard's faults until an operator empties its `data/` or replaces it.

## What remains

A snapshot holds only each seat's last rejoin. If that is of a later epoch, it may well follow ours: we may have asked for it, and been killed before we saw it. So the snapshot is taken.
But it may also be from before the disk was lost. Liars can bring such a rejoin about (S2). The expected failure `nor_if_the_true_one_has_a_rejoin_of_its_own_…` makes money that way.

By our reading, a validator that loses its state after the false rejoin, and keeps its voting record, has nothing to compare either. No test plays that.

**Left to try.** Keep the clearing rejoin in the voting record. After a snapshot whose last rejoin of ours is neither that one nor this process's, draw a new nonce and rejoin again.
That record must be on disk before the snapshot is. It would cost a needless rejoin now and then, and would let a misled validator mend itself.
