# After a crash, true blocks vouched for false ones below them (archive-x36)

**How it showed.** In the search for more bugs like [archive-x35](archive-x35-blocks-in-doubt-closed-a-day.md). An archive writes a thief's blocks before it hears of a retirement, and dies before its next checkpoint.
When it starts again it executes the true blocks, and ends the shard with no gap. From then on it says that a true fare never ran.

**Cause.** It wrote only the blocks above the height that it found in the database, and did not look which block was there.
The notice's root is checked against the largest subtrees, and the true blocks had supplied those.

**Fix** (`archive/scribe/mod.rs`). Each write compares the hash of the last block that it shares with the database. If they differ, the archive stops and says so, and the shard stays in doubt.

**Tests.** `true_blocks_that_are_taken_after_a_crash_do_not_vouch_for_false_ones_below_them` and `true_blocks_do_not_vouch_for_a_false_state_at_the_end_of_a_gap`, in `archive/retirements.rs`.
`an_honest_retirement_ends_whatever_befalls_the_archives` checks that no archive stops without a thief.

**Cost.** One look-up for each write, and one more row of `subtrees` for each gap. Such an archive stops at each start, even with `--accept-gaps`, as one does whose blocks contradict the notice. Restore it from another.
