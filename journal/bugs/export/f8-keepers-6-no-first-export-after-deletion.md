# After a deleted day, the first nightly export could not begin (keepers-6)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `export --archive` named a gap from height 0, and `--accept-gaps` gave the genesis's balances.
- **Cause:** without `--from` or `--record`, the base was the genesis.
- **Fix:** an index that lacks its beginning offers the snapshots of the record beside it. The error for a gap names `--record`.
- **Cost:** none.
- **Test:** `recovered_archives::an_archive_that_has_deleted_its_first_days_makes_an_export_and_tells_of_a_lost_payment`.
