# An export gave up fares that its backups held (ops-2)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** a healthy shard with seven backups got none of its 1,000 final fares, since the archive ended below their newest snapshots.
- **Cause:** a backup had only its newest snapshot, and was read only from there.
- **Fix:** `backup` copies every snapshot. Where a gap remains, the export executes the log on an older snapshot, on the opening, or on an archive's checkpoint, which also serves
  older backups. Backfilled runs lie after later blocks in the log, so a first pass sets them aside. Reading every backup from its oldest state was rejected: there may be 336.
- **Cost:** a backup is larger by one state for each snapshot that waits for the archives. Backfilled runs are held in memory.
- **Test:** `lost_tails::blocks_below_a_backups_newest_snapshot_are_counted_and_their_receipts_are_checked`, and `lost_tails::blocks_that_a_newcomer_fetched_for_the_archives_are_counted`.
  `recovery::damaged_false_…` had pinned the refusal. It now takes the older states away first.
