# An export panicked on a spare standby's backup (ops-5)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** an index out of bounds, and no backup was named.
- **Cause:** a standby's stand-in chain has governance's number, and an empty ledger.
- **Fix:** a backup with no ledger shard's state is passed over.
- **Cost:** none.
- **Test:** `lost_tails::blocks_below_a_backups_newest_snapshot_are_counted_and_their_receipts_are_checked`.
