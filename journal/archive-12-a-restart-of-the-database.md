# A restart of the database stranded an archive without a key (archive-12)

**How it showed.** After a clean restart of PostgreSQL, an archive that had never been behind said that the validators no longer had its next blocks.

**Cause.** After any error of the database it threw its state away, and went back to its checkpoint. Validators keep no blocks for an archive without a key.

**Fix.** It keeps its state and writes again. It goes back only if the database has lost rows. An archive with a key loses nothing then either.

**Test.** `an_archive_without_a_key_outlasts_a_restart_of_its_database`, in `crates/cli/tests/processes/databases.rs`.

**Cost.** None.
