# A base was given up for a date that would soon have come (archive-x29)

**How it showed.** In an independent review of the fix for [archive-x25](archive-x25-a-retired-shards-base-in-the-future.md). A shard's clocks were half a minute ahead at its base and at a later fare, and it retired.
Governance's state showed that the archive's clock was right. So the archive executed past the base, and the fare went in the gap. Without that fix it would have waited half a minute, and lost nothing.

**The cause.** The archive passed every base whose date was the shard's fault, however near that date was. So it did in a shard that had not retired.

**The fix.** A base that is dated at most an hour ahead is always waited for.

**Tests**, in `archive/salvage.rs`. `a_base_from_clocks_that_were_a_little_ahead_is_waited_for_though_its_shard_has_retired` fails without the fix.
`an_archive_whose_clock_is_hours_behind_passes_no_base`, and its twin for a retired shard, check that a later date is still waited for if the wrong clock is the archive's.

**What it cost.** The archive may stay behind for an hour, and says why. Blocks that are dated further ahead still go in the gap ([archive-x22](archive-x22-a-passing-failure-widens-a-gap.md)).
