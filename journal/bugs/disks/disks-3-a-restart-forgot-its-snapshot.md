# A restart forgot that there is a snapshot (disks-3)

**How it showed.** An archive that stayed down had filled the disks. Its key was taken out and the validators were restarted,
as the runbook says, and nothing was freed. On a disk that was quite full, every start failed beside 44 segments that could go.

**Cause.** Only a snapshot that this process had saved released the log, and a shard that refuses transfers hardly writes, so
it saved none. And a segment went only after an append, for which a full disk has no room.

**Fix.** The snapshot that a validator starts from counts as saved. On a low disk, the first append first removes the segments
that may go. A crash in between leaves a gap before a whole batch, which costs no vote since disks-1.

**Tests.** `the_snapshot_that_a_validator_starts_from_releases_its_log`, and
`a_low_disk_loses_its_covered_segments_before_the_first_write`, which cuts the power at every step.

**Cost.** After such a crash, one needless warning that the log is damaged.

**With an archive.** What an archive had signed for was not stored, and a validator wrote before it had heard that again. So on a quite
full disk it could not start. The archives' words are now in the log ([history-x5](../history/history-x5-an-empty-seat-after-a-restart-of-all.md)).
The test is `a_restart_releases_what_an_archive_has_signed_for_before_its_first_write`.

**With an archive that had not signed yet.** Stored words do not help if the archive catches up only after the disk is full. The validator died of its
first write at every start, so it could neither hear the archive nor give it the blocks. Now a start on a low disk first takes the pages of that write, by
writing zeros. If the disk refuses, all writes wait, as on a disk that hangs, and so no signature leaves (S7). The validator runs on, serves its log, and
tries again at each release and once a second. A write that fails later still ends the process, and the next start waits.

The tests are `a_start_on_a_full_disk_serves_its_log_and_writes_once_an_archive_has_released_enough` and `a_write_that_waits_is_tried_again_without_a_new_job`,
in `crates/node/src/writer.rs`. It costs one more sync at a start on a low disk. A validator that waits holds up to about 32 MiB of writes in memory,
needs that much room to go on, and shows as catching up and refusing transfers ([disks-x9](disks-x9-blocks-in-memory-counted-as-held.md)).

It was also tried once by hand, with seven processes on seven file systems that had no byte left. Six waited, gave a new archive all 200 fares, and
paid again unaided. The seventh had room for its first writes, and ended at a later one.
