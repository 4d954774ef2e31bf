# The notice's root vouched for a false state above it (archive-x50)

**How it showed.** In an independent review of [archive-x42](archive-x42-a-false-handover-named-the-owner.md). An archive with `--accept-gaps` has all the true blocks of a shard, and has not heard that it has retired.
A thief of its keys says that the next blocks are gone, and offers a later state. The archive goes on from there, then hears of the retirement, and ends the shard. For good:

- A paid fare was "never executed". The gap hid the true rows since the confirmed mark, and the thief's state chose the expiries that the gap may hold.
- An account's history lacked a later fare and called itself complete, since the thief's state named the account's owner.
- A false credit from the thief's next blocks was shown.

**Cause.** If the notice's root was found, the end of the last gap counted as proven, unless a transfer came later. But the root covers nothing above its height.
A thief could also put the true peaks into the history of a false state, and so supply the root without any true block.

**Fix** (G2, `archive/scribe/gaps.rs`). If a gap after the confirmed mark ends above the notice's height, the shard ends with one more gap. That hides all rows since the mark, and takes the owners from governance.
If the mark covers the notice's height, no transfer is lost. Then this gap holds no expiry and adds no time, and the shard's counts are the mark's.

**Tests.** In `archive/retirements.rs`: `a_false_state_after_the_true_blocks_denies_no_fare`, `nor_does_it_hide_the_riders_later_fares`, `nor_is_a_credit_shown_that_lands_after_it` and
`a_gap_across_the_notices_height_does_not_prove_the_state_at_its_end`, which edits the rows and does not build such a state. `a_gap_after_the_confirmed_end_stops_no_later_denial` holds the cost down.

**Cost.** A true state above the notice's height cannot be told from a thief's. If an archive goes on from one before its mark covers that height, a transfer that it lacks is `gap` from then on,
as when the shard's last blocks are lost. No table has changed.

**Review.** An independent review ran 24 random honest histories with moves, marks and a retirement, before and after the fix. Without gaps every answer was the same.
With gaps, only `whole_since` differed, in six histories, which is the cost above.
