# One archive was the only copy of history (promises-8)

**How it showed.** The archive came back without its database, after the validators had dropped what it had signed for. Old receipts and
statements were gone.

**The cause.** `deploy` made all archive hosts into shares of one archive, with one key and one database.

**The fix.** The example topology has two keys, `deploy` deals the archive hosts out to them as separate archives, and it warns of fewer than two. Validators wait
for both. The runbook restores one from the other.

**Tests.** `the_example_has_two_whole_archives_and_a_topology_with_fewer_is_warned_of` in `fleet`. On real processes,
`an_archive_that_loses_its_database_is_restored_from_the_other` follows the runbook with SQLite. The steps for PostgreSQL were not run.

**What it cost.** A second database. Either archive, when it is down, makes validators keep their logs.

**A lone archive** stayed open at first: once validators had dropped what it signed for, its database was the only copy. Now a real network
[drops nothing until two hold it](../../decisions/two-archives.md), and `a_lone_archive_that_loses_its_database_can_fetch_its_history_again` passes.
