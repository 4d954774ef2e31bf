# Old keys could give a standby a false past (history-x3)

**How it showed.** Three keys that had left and two liars signed another block for an old height, and a liar handed it to a standby. The standby
counted that height as held, and asked nobody else. No balance was wrong, but a true copy left with each replacement.

**The cause.** A backfilled run was believed on the certificate of its own epoch.

**The fix.** A hole is filled from the top down. A run is kept only if it reaches the hole's top, and ends in a block whose hash the validator has
from the blocks above, or, if it has no hash there, one that the sitting committee has certified. It remembers the hashes at the upper edge of each hole,
and finds them again in its log after a restart. Logs are read upwards, so the asker guesses where to begin from the length of the peer's last run. A peer
that backfilled the block itself passes that run on whole: without that, copies of copies were cut ever finer, and a long past did not arrive in time.

**Below a lost block** no hash leads on. At first a certificate was still enough there, and three keys that had left and two liars made a standby store a
false first block. Now such a run is kept only if the keys that sit have certified it, or a later committee names its last block as the one that it took over from, or three
peers have given that block. One of three is honest, and an honest validator holds only true blocks. The hashes then lead on downwards, so one holder is enough for the rest.

**Tests**, in `governed/history.rs`: `three_keys_that_have_left_and_two_liars_cannot_give_a_standby_a_false_past`,
`old_keys_cannot_change_the_last_block_of_a_run_that_fits_its_hole`, `blocks_below_one_that_is_lost_are_still_copied`,
`old_keys_cannot_give_a_standby_a_false_past_below_a_block_that_is_lost`, `two_liars_with_old_keys_cannot_plant_a_block_that_nobody_else_has`,
`one_holder_below_a_gap_is_enough_for_the_blocks_that_a_later_committee_names`, and
`a_long_past_of_earlier_committees_is_backfilled_across_restarts_and_from_one_who_backfilled_it`.

**What it cost.** `WantPast` names the top of the hole. Wrong guesses are fetched in vain, and runs overlap: for 4,160 blocks, with two restarts, a standby
fetched 6,128 from one peer and stored 5,149. Each further peer costs a wrong guess or two. The oldest blocks now come last. About a thousand hashes are kept
in memory for each hole. Below a lost block, runs by old keys are fetched three times, and one from each peer waits in memory. If fewer than three
hold them they are not copied, and seats wait for the archive: see [history-x6](history-x6-a-silent-peer-above-a-gap.md).
