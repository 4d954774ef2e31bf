# Two archives in one network folder forgot a revoked reader (f8-ushers-6)

**Found by** an independent test of [an earlier fix](f8-newcomer-1-a-revoked-access-key-reads-all-travel.md).

**How it showed.** Each archive listed its own reader. Both keys were revoked, and after a restart one of them read again.

**Cause.** Each archive replaced `archive-readers.json` with only its own rows.

**Fix.** An archive merges its rows with the file's under the folder's lock. Each key keeps its latest standing.

**Test.** `readers::two_archives_with_one_network_folder_…`.

**Cost.** None.
