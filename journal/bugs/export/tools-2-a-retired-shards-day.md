# An export dropped a retired shard's last fares, which its backups held (tools-2)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** with `--from` it said `whole` and had 10,000. Without, it had the true 15,000.
- **Cause:** the notice in the backups' directory was not read, and backups that fit were not used beside a base.
- **Fix:** an end below a notice is a gap, and backups that fit take over from a base that meets a gap.
  At first that dropped the base's roots, so the shard's archived receipts were `unknown`. The seeds of `disasters::` from 100 on showed it.
- **Cost:** if they do not fit, it takes `--accept-gaps`.
- **Test:** `lost_tails::a_retired_shard_whose_last_blocks_no_source_has_is_a_gap_unless_backups_hold_its_money`.
