# A copy that came in the middle of a step widened an archive's gap (money-x53)

**How it showed.** In an independent review of the fix for [money-x44](money-x44-an-archive-believed-a-copy.md). An archive with `--accept-gaps` must take a gap. A liar keeps it waiting for the shard's present state, and meanwhile
it is shown a false copy of the directory, which gives the five honest seats to impostors. Those offer only the newest snapshot. The archive went on from there, and lost for good a fare whose block the validators still kept.

**Cause.** The archive looked for a dispute when a step began. The step lasts for seconds, and its question about saved snapshots went to whomever the copy named by then.

**Fix** (G1, `archive/follow/`). It looks again after each answer about blocks, states or saved snapshots. During a dispute the answer counts as `busy`, so the archive asks again later.

**Test.** `nor_does_one_that_comes_while_a_gap_is_being_taken_widen_it`, in `archive/tests/archive/salvage.rs`.

**Cost.** An answer that comes just after a true change of seats is fetched again.
