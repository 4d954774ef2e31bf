# A base whose fetches all broke off was given up (archive-x24)

**How it showed.** In an independent review of the fix for [archive-x22](archive-x22-a-passing-failure-widens-a-gap.md). Three validators offered a base, and each refused a later part of it three times.
An archive with `--accept-gaps` went on from the present, without the blocks that they kept.

**The cause.** Only a failure to say what it keeps could be free of cost to a seat. A fetch that broke off always used up a try.

**The fix.** When more than two seats have lost their last try by failing to answer, one of them is honest, so they get their tries back. That holds for any part of the base, and for the blocks that
lead from a base by old keys to the present ones. For a retired shard, see [archive-x28](archive-x28-a-retired-shards-busy-validators.md).

**Tests**, in `archive/salvage.rs`. `a_base_whose_fetches_all_break_off_for_a_while_does_not_widen_the_gap` fails without the fix.
`two_liars_who_never_give_the_rest_of_a_base_do_not_hold_the_archive_up` checks its limit. No test breaks off the blocks after a base by old keys.

**What it cost.** The archive stays behind, and says why, for as long as three validators keep breaking off.
