# A nightly export passed over a retired shard's gap (ops-6)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** it said `whole` with 10,000 for a proven 15,000, and so did every later one.
- **Cause:** a gap that no block follows was not a break, so the shard counted as retired.
- **Fix:** such a shard has not retired as far as an export goes, and the gap is refused. `whole` now means that no debt is listed. A base of layout 5 loses the
  retirements that it took from an archive, until a source confirms them, and `init` warns of it. Refusing it was no option, since it may be all that is left.
- **Cost:** after such a gap, operators must begin a new chain of exports.
- **Test:** `lost_tails::a_retired_shard_whose_last_blocks_no_source_has_is_a_gap_unless_backups_hold_its_money`.
