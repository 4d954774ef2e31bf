# After a restart, retained log is not counted (K55)

**Found by** a review, and reproduced on real processes. **Open.** If an archive is listed later, a validator that has restarted fetches blocks again that its own disk has. It still serves them to archives, so nothing is lost.

**Cause.** A start reads one page of each such segment, so it cannot know of holes or damage in them.

No fix was built. To count them unread would have a validator claim copies that it may lack, and governance lets the last holder go on such claims. To read them at the start would undo quick restarts. It needs the background reading of [K54](K54-a-start-reads-all-unarchived-log.md).

**Test.** `an_archive_that_is_listed_after_a_restart_has_no_retained_block_fetched_again`, in `processes/long_logs.rs`, is expected to fail.

**Mended** by [the survey](../../decisions/saving-changes.md#the-log-that-is-not-read), which reads the retained log too. The test is an ordinary one.
