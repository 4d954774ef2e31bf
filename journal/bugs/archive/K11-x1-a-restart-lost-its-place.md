# A restart made the rightful archive the later one (K11-x1)

**Found by** an independent tester, once, and then reproduced on real processes. **Fixed.**

**How it showed.** With one key on two databases, the first archive was restarted. It stopped after 30 s, and the second signed.

**Cause.** A report said since when its *process* had used the database.

**Fix** (`archive/src/follow/reporting.rs`). A process takes that time over from a recent report of the same key and database. The other signs nothing while such a report is recent, so the two agree.
After a pause of over 15 s, a reboot or a restart of PostgreSQL, it is the later one, since that looks just like a move.

**Not chosen.** Keeping the time in the database. One that was given up weeks ago, and is started by mistake, would then stop its successor.

**Cost.** One more question to governance at a start.

**Test.** `an_archive_that_restarts_beside_a_second_database_…`, in `processes/two_archives.rs`.
