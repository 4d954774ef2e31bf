# An export gave up what its own record proved (operator-6)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** with `--from` an export from before an accepted gap, `--accept-gaps` dropped 24,000 payments. The record alone gave a whole export.
- **Cause:** a record's snapshots were a base only without `--from`.
- **Fix:** while any source shows more than is counted, the backups' states and each record's snapshots are tried, and the base that leads furthest is taken.
- **Cost:** a second base in memory, in that case only.
- **Test:** `export_sources::a_records_snapshots_after_a_gap_take_the_place_of_an_older_export`.
