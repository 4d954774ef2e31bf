# The newest segment's unreadable pages were overwritten (review-3)

**Found by** a review of [ledgers-3](ledgers-3-an-unreadable-segment-was-recycled.md), and shown on a disk in memory. **Fixed.**

**Cause.** That fix passed over the segment that is being written. If its highest block could not be read, and only voting states filled the rest of it, a snapshot below that block released it.

**Fix** (`store/src/log/recovery.rs`). It is kept, and its pages are tried again, as any other's.

**Cost.** That of ledgers-3.

**Test.** `the_newest_segment_is_kept_…`, in `node/tests/sockets/disks.rs`.
