# The last state from which unarchived blocks go on leaves with its disks (archive-x9)

**Open.** It was found while [archive-x2](archive-x2-a-gap-that-is-too-wide.md) was mended, and is what is left of that.

**How it shows.** An archive is behind, and every honest validator of a shard is replaced or loses its disk meanwhile. Then the archive loses its database, and there is neither a backup
nor another archive. The validators still have the blocks that it had not signed for. But those up to their oldest snapshot go into the gap, since there is no state to execute them on.
An archive that keeps its database loses nothing.

**The cause.** A newcomer backfills the blocks above the archives' height, and not the snapshot below them.

**A fix to try.** It fetches a peer's oldest snapshot too, and the blocks from there, checks the one against the other's hashes, and saves it. A seat waits for that as for a backfill.

**Test.** `a_snapshot_below_the_unarchived_blocks_outlasts_the_loss_of_all_seven_disks_in_turn`, in `stories/backfilling.rs`, is expected to fail.
