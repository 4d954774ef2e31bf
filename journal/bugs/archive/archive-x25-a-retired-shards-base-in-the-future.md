# A base dated in the future held up a retired shard (archive-x25)

**How it showed.** In an independent review of the fix for [archive-x22](archive-x22-a-passing-failure-widens-a-gap.md), which caused it. A shard's clocks were once a year ahead, and it later retired.
One validator offered the true state of that moment as its base. An archive with `--accept-gaps` waited for that date, and stayed behind, although the others had a good base.

**The cause.** The archive waits for its own clock unless the shard's present state is not in the future. It takes no present state from a retired shard, whose keys have left.

**The fix.** For a retired shard it asks governance for a state that lists the retirement, and so was made after the base. If that is not in the future, the archive executes past the base.
A base at or after the last block in the retirement's notice is of no use, and is now dropped whatever its date.

**Test.** `a_liars_base_from_clocks_that_were_ahead_does_not_hold_up_a_retired_shard`, in `archive/salvage.rs`, fails without the fix.

**What it cost.** In this case the archive fetches governance's state, and waits while none of its validators answers.
It also gave up a base whose date was near ([archive-x29](archive-x29-a-date-that-soon-comes.md)).
