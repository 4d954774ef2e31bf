# A restore through the log spoiled rows, or hid damage (hangars-2, hangars-5)

**Found by** an independent tester of [storms-1's fix](storms-1-a-restored-page-kept-its-checksum.md), on real processes, and by a review of it. **Fixed.**

**How it showed.** `.restore` in `sqlite3` put a backup back while a gateway had the file open, so its pages stayed in the log.

| The backup | What followed |
|---|---|
| had no checksums, and the file had | the archive wrote one over the last four bytes of each page's rows: "malformed database schema" (hangars-2) |
| had checksums, and the file had none | they were not cleared, and went stale, as in storms-1. The review found this |
| had a flipped bit | the next checkpoint gave that page a good checksum, and a statement lacked two credits (hangars-5) |

**Cause.** Each connection took the file's layout from the main file's header, once. And a page in the log was checked only by SQLite's sum, which the restore had made anew.

**Fix** (`sql/sqlite/checksums`). The layout is that of the first page as the connection last read it, wherever that lay. A page gets a checksum only if the header on disk has room for one too.
An archive's start, an export and `restore-archive` look through the log, and refuse it if the last transaction that wrote every page has one that differs from its checksum.

**Not chosen.** To refuse each such page as it is read would stop all checkpoints after an `ANALYZE` beside a running archive, which logs pages with old checksums. To leave those in place would bring storms-1 back.

**What stays.** A gateway serves a restored page unchecked while it is in the log. An archive that runs during the restore is not stopped either, and may give it a checksum.

**The review** found no fault in the pointers: SQLite closes a log before its main file, and opens both through one VFS.

**Cost.** One read of 100 bytes for each page that a checkpoint writes, and one pass over the log at a start. Neither was timed.

**Tests.** `archive/sqlite_restores.rs`. The expected failure is `a_gateway_serves_no_damaged_page_of_a_backup`. An archive that runs during the restore has no test.

**Ending** (hangars-5). A page in the log that differs from its checksum is refused as it is read, if its transaction wrote every page. That is the rule of the pass at a start, for one frame.
It tells a restore from an `ANALYZE`, which was the reason not to check. Checkpoints read through the same call, so a running archive gives that page no new checksum either; that has no test.
Each page that is read from the log costs one more CRC, and a page that differs costs a look at its transaction's frame headers. Neither was timed. The expected failure is an ordinary test.
A page that another program changes again after the restore is in a small transaction, and passes as `ANALYZE`'s do.
