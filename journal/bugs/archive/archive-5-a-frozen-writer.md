# A writer that froze locked its standby out (archive-5)

**How it showed.** The first archive froze during a `COPY`. Its standby waited for the shard's lock for good, and logged nothing.

**Cause.** PostgreSQL ends a session that is idle in a transaction, but one in a `COPY` is active.

**Fix.** A writer waits 5 s for a lock, and then connects anew. On connecting it ends the sessions of archives, under its own role and in its own database, that wait for their client in
a statement over 20 s old. One `COPY` holds about 4 MiB at most, so that a writer that is well is not mistaken for one.

**Test.** `a_writer_that_vanishes_in_the_middle_of_a_write_does_not_lock_its_standby_out`, in `crates/cli/tests/processes/databases.rs`.

**Cost.** The standby takes over after 20 to 35 s, and needs the same role. The link to the database must carry 4 MiB in 20 s on each connection. A standby may log a lock timeout while the other takes a long checkpoint.

**Still open with SQLite.** Its lock is the operating system's, and nothing but its holder's end takes it away. A standby that wrote anyway
would corrupt the file once the other went on. `a_writer_that_is_frozen_in_sqlite_does_not_hold_up_its_standby` is expected to fail.

**The argument was checked.** It holds for the lock, but "nothing but its holder's end" leaves a fix: both run on one machine, so the standby could kill the holder. That was not built.
The holder may be an operator's `sqlite3`, or an archive in a long migration, and a process in another container or in a hung write cannot be killed. Nothing is lost meanwhile, and the promise of a takeover is for PostgreSQL.

**The ending.** There is no shared database now, and no lock between archives. The standby is another archive, and [readers turn to it](../../decisions/index-readers.md) when the first is silent:
`a_reader_turns_to_the_next_archive_when_one_stops_or_is_silent`, in `archive/links.rs`. A second process on the same folders still waits until the first has ended.
**With [the record](../../decisions/the-record.md),** a standby waits for the lock on its folder, whatever the database. So a frozen archive holds it up until it is killed. Three archives, each with its own record, need no standby.
