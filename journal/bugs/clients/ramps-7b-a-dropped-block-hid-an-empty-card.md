# A dropped block made a new leader take a fare for funded (ramps-7b)

**Found by** an independent tester (the second vaults-1), on real processes, after [ramps-7](ramps-7-a-stall-of-the-riders-shard.md) was thought to be fixed.

**How it showed.** Three followers of the riders' shard were paused for 1 s. In about a third of such stalls, cards that held a top-up's receipt were declined by the new view's first block.

**Causes.** Both take a new leader that has executed the last leader's dropped block.

1. A draft knew a payer's money only if it had been fetched ahead, and that works only on the newest block that was executed. On any other parent no transfer seemed to lack money, so none waited.
2. A waiting fare was let go once the newest block funded it, though that was the dropped one. If this was its last wait, it was then declined.

**Fix.** A draft looks up what was not fetched ahead. A waiting fare counts as funded only if it is so after the block on which the view builds, too. Followers judge alike.

**A wrong guess.** We mended the second cause first, as the tester had read it, and the test still failed. The first alone ends the declines on real processes; the second was then staged.

**Cost.** One more look-up for each waiting fare that seems funded, and for each transfer of a block that leaves a dropped branch. Neither was timed.

**Tests.** In `governed/top_ups.rs`, `a_new_leader_that_has_executed_a_dropped_block_waits_for_a_top_up` and `a_dropped_block_does_not_end_a_fares_last_wait`.
The tester's script, with 20 stalls, had 43 of 11,743 taps declined before, and none of 12,190 after.
