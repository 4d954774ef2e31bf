# An export missed the credits that had moved to history files (tools-5)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** after `--accept-gaps` a payee lacked 5,000, and the export said `whole`.
- **Cause:** only the table `movements` was searched.
- **Fix:** the files' credits are read too. One whose transfer is in a gap has no sender there, so its time says which gap it came from. Payments after the gap are listed with their payers.
- **Cost:** an export that accepts a gap scans a column of every volume. If another source has filled a part of the gap, its credits in files get no row.
- **Test:** `lost_tails::all_that_follows_an_accepted_gap_is_listed_even_from_history_files`.
