# A restart of the database stranded an archive without a key (archive-12)

**How it showed.** After a clean restart of PostgreSQL, an archive that had never been behind said that the validators no longer had its next blocks.

**Cause.** After any error of the database it threw its state away, and went back to its checkpoint. Validators keep no blocks for an archive without a key.

**Fix.** It keeps its state and writes again. Every write to PostgreSQL is synced, so that its crash loses no rows either. The archive goes back
only if the database has lost rows all the same, as after a restore. With a key it loses nothing then, if the last checkpoint is still there.

**Tests.** `a_crash_of_postgres_undoes_no_write`, in `crates/archive/tests/archive/writing.rs`, and
`an_archive_without_a_key_outlasts_a_restart_of_its_database`, in `crates/cli/tests/processes/databases.rs`.

**Cost.** Each write to PostgreSQL waits for its disk: four syncs a second for each shard, which the server can group. The speeds in archive.md were measured without them.
