# A second archive wrote to a shard that the first had ended (archive-x40)

**How it showed.** In an independent review of [archive-x37](archive-x37-false-rows-were-shown.md). Two archives share a database, and one has ended a retired shard. The other has not heard of the retirement.

- With `--accept-gaps` it went on from a later state, and recorded a gap. That hid the true rows since the confirmed mark, but the gap did not reach back to them.
  So a paid fare was "never executed", and a `closing` statement lacked it. Nobody had lied.
- It wrote a thief's blocks after the gap with which the shard had ended. Every kind of answer showed them, for good.

**Cause.** An archive checks a retired shard's rows against the notice, and widens its gaps, when it ends the shard. That happens once, and nothing kept later writes out.

**Fix** (G2, `archive/scribe/`). Once a shard is ended, neither a block nor a gap is written for it. The second archive can then take no checkpoint above the end, so it signs for nothing there.

**Tests.** `a_gap_that_comes_after_the_end_denies_no_fare` and `no_block_is_written_after_the_end`, in `archive/retirements.rs`.
The review also added `no_answer_is_wrong_at_any_step_of_an_honest_retirement`, which found nothing in 156 seeds.
`an_archive_whose_shard_another_has_ended_signs_for_it_once_it_hears`, in `archive/salvage.rs`, runs the second archive whole.

**Cost.** If one archive gives up a retired shard's last blocks, another on the same database cannot add them, even if it has just fetched them.
