# A start reads all the log that an archive lacks (K54)

**Found by** a review of [quick restarts](../../decisions/quick-restarts.md#what-is-left). It cost time, and breaks the promise that a restart does not depend on the log's length.
A validator that is too far behind for blocks also holds two states while it fetches a snapshot.

**Cause.** Only by reading those blocks does a validator learn which it holds. Governance lets a seat go on that word, and a backfill mends what the reading finds damaged.

No fix was tried. One would read them in the background, and say that it backfills meanwhile.

**Test.** `a_start_does_not_read_all_the_log_that_an_archive_lacks`, in `processes/long_logs.rs`, is expected to fail. The two states have no test.

**Mended.** A start reads the end of the log, and [a survey](../../decisions/saving-changes.md#the-log-that-is-not-read) the rest. The test is an ordinary one, and also requires that the rest is read. The two states are still held.
At first it showed as ready meanwhile, [which was wrong](../../measurements/validators-under-faults.md#what-was-mended).
