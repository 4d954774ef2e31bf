# A start hid that a log had lost its end (hangars-1)

**Found by** an independent tester of [the earlier fix](yards-3-a-backup-hid-a-lost-end.md), on real processes. **Fixed.**

**How it showed.** The only surviving validator started once on its cut log, as after a reboot, and was then backed up. An archive ended just above it. The export said `whole`, and a payee lacked 5,010.

**Cause.** A start mends the marks of the log's end, and notes the loss in the voting state. Where no backup reached the shard's end, the export looked only at the marks.

**Fix** (`node/backup_replay.rs`). A validator that has yet to rejoin counts as one that lacks its end.

**Cost.** Such a backup lists its shard as `blocks-lost` even if the archive has everything, unless another backup reaches the end. Leave it out of a nightly export.

**Test.** `exports::a_log_that_has_lost_its_end_lists_its_shard_though_…`.
