# An export ignored a record's last snapshot (keepers-4)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** with `--from`, a copy of a record whose snapshot was later than its segments gave a `whole` export, without a payment, a freeze and a new key.
- **Cause:** only snapshots below the base were read.
- **Fix:** such snapshots are the base if they fit together. Otherwise the shard has a row `blocks-lost`, and the snapshot gives its control.
- **Cost:** none.
- **Test:** `export_sources::a_snapshot_whose_blocks_a_record_lacks_is_counted_or_else_gives_its_control`.
