# A segment that a start could not read was overwritten (ledgers-3)

**Found by** an independent tester of the core, on real processes.

**How it showed.** Seven validators started while reads of their oldest segment failed for 3 s. Seconds later none had that segment. The archive, which was down, could never get its blocks. Without a snapshot the shard itself was lost.

**Cause.** A start knows a segment's highest block from what it has read. One that it could not read seemed to hold none, and was released at the next append.

**Fix** (`store/src/log/recovery.rs`). A segment with an unreadable page stays until a snapshot that the archives have passed is above all that the start has seen. Reads try its pages again.
Snapshots do not have this mistake: one that a start passes over is deleted only when a later one is released.

**Cost.** After such a start the log is kept for one more snapshot.

**Test.** `a_segment_that_a_start_could_not_read_is_kept_…`, in `node/tests/sockets/disks.rs`.
