# A migration that was killed near its end could not be run again (f8-operator-9)

**Found by** an independent test of the operator's tools. **Fixed.**

**How it showed.** Once the record had `migrated.list`, every later `migrate-archive` exited with 1. Under Kubernetes that archive would never start.

**Cause.** The command refused any record with a migrated database, though the index is finished after that file is written.

**Fix.** If every shard ends in the record's copy where it does in the database, the command finishes the index and exits with 0. Another database, or one that has grown, is still refused.

**Tests.** `migrations::a_migration_that_is_killed_at_any_step_…` kills the real command before each sync, rename, link, unlink and new folder in turn. It then runs it again, and compares an export.
`a_database_that_is_not_the_one_in_the_record_…` guards the refusal, and passed before the fix too. The kills are of a SQLite migration; PostgreSQL differs only in how rows are read.

**Cost.** None.
