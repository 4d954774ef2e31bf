# An unfinished restore said "never executed" of a paid fare (waits-x3)

**How it showed.** An independent review followed "An archive has lost its database" on two PostgreSQL servers, under load. With `pg_restore` stopped before the table `transfers`,
`pay --resend` said of a paid fare: "never executed … you may pay again". Every restore passes through that state. The runbook also did not say to drop the lost database,
and a restore over its tables ended with 27 errors.

**Cause.** `pg_restore` fills the tables one at a time, and `shards`, which says how far the archive has come, is before `transfers`.

**Fix.** It makes a table's indexes only after filling it. So before each use of the database, the archive and its readers check that all the indexes are there. The runbook now gives the commands, with
`--single-transaction`, under which a restore is whole or absent. Without that option, `pg_restore` goes on after a table has failed, and exits with 1: that is [waits-x5](waits-x5-a-table-that-was-not-restored.md).

**Test.** `a_database_whose_restore_has_not_ended_gives_no_answer`. By the runbook's commands, both databases ended with the same 9,770 fares and no gap, and the role `reader` could read the copy.

**Cost.** One more small query for each use of PostgreSQL. An operator may not drop or rename the indexes.
