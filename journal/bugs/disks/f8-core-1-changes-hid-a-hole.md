# Saved changes hid a hole in the log, and a low disk deleted them (f8-core-1)

**Who found it.** An independent test of the validators. It was a regression from `054f3004`.

**How it showed.** Each validator had one bad sector in its log, restarted, and was ready. Later the disks were low for 4 s. After the next restart the whole shard stood at height 559 of 5,388.
One bad sector alone made `ridgeline backup` fail for a validator that was ready.

**Cause.** A start takes the files of changes in place of their log, so damage before them had no consequence. From then on they were the only way to the present, and a low disk deleted them as spare.

**Fix.** Two rules. The changes that a start has taken are never spare: a low disk deletes only later ones, and the next snapshot ends the rest.
And if the start, or the survey after it, finds that the log cannot be replayed from the snapshot to those changes, a snapshot is saved at once. The validator votes meanwhile, and is not ready. A hole that was backfilled counts too, since a start executes no backfilled block.

Holding its votes until that snapshot, as after a jump to a peer's, was weighed. It would make a fault of a disk that still has all that it needs, and on a low disk a lasting one.

**Tests.** `restarts::a_hole_that_changes_hide_is_covered_by_a_snapshot`, and `a_low_disk_keeps_the_changes_that_the_start_has_relied_on` in the node's `writer.rs`. The simulator's low disks now drop their spare changes too.

**Cost.** A low disk frees less: the changes from before its last start stay until the next snapshot.
