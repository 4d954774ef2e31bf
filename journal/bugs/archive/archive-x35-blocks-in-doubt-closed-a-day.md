# An archive closed days by blocks that were in doubt, and signed for them (archive-x35)

**How it showed.** `a_true_base_of_a_retired_shard_does_not_vouch_for_the_blocks_before_its_gap` failed once on a busy machine. It got a statement, where it expects a gap.
The test was right. The archive had a thief's blocks from before it heard of a retirement ([money-x28](../money/money-x28-a-false-past-of-a-retired-shard.md)), and had gone on from a true snapshot.
Until it ended the shard, it gave a `closing` statement that lacked a fare. If it died just then, its database did so until it was started again.

**Cause.** There were three.

- One transaction recorded the gap. Only the one that ended the shard made it reach back to the confirmed mark.
- Readers used that mark only for an account's last owner. A handover led them on to a shard that was not in doubt, even if the thief's own blocks had made it.
  That needed no gap, and lasted as long as the doubt. History and the feed then said that nothing was missing up to the new owner's time.
- An archive with a key went on signing for its checkpoint of those blocks, which lets validators drop the true ones.

**Fix** (G2).

- The transaction that puts a shard in doubt widens its gaps, and so does one that records a gap in such a shard (`archive/scribe/gaps.rs`).
- A shard that is in doubt holds up every account that was ever in it, from its confirmed mark on. A statement fails as behind, and a list is as of that mark (`archive/progress.rs`).
- From when it hears of a retirement until it has ended the shard, the archive signs nothing for it (`archive/follow/follower.rs`).

**Tests.** `a_gap_takes_in_the_blocks_in_doubt_as_soon_as_it_is_recorded`, `a_gap_from_before_the_doubt_…` and `a_handover_that_is_in_doubt_closes_no_day`, in `archive/retirements.rs`.
`an_archive_does_not_sign_for_blocks_that_are_in_doubt`, in `archive/salvage.rs`.

**Cost.** While an archive catches up with a shard that has retired, the accounts that have left that shard get no statement of a time after the mark, and the validators drop no more blocks. It was not measured.
