# Restarted on a full disk, an archive never moved its files to the store (f8-history-6)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** It said "No space left on device" for good, with 15 segments waiting and the store back.

**Cause.** Each start wrote the note with the store's address, before the thread that frees the disk began.

**Fix.** The note is written only if it has changed, and a failure is tried again as files leave.

**Test.** `stores::an_archive_that_can_write_nothing_still_moves_its_files_to_the_store`.

**Cost.** After a crash before that note is written, the next start needs `--store` too.
