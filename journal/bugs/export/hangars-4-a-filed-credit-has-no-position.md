# `verify` named no row for a credit in a history file (hangars-4)

**Found by** an independent tester of recoveries, on real processes. **Fixed.**

**How it showed.** A fare in an accepted gap had been credited, and the credit had moved to a file. The payee kept it. `verify` named no row, so the runbook had the payer pay the payee again.
With gaps in two shards, the row also named the wrong `from_shard`.

**Cause.** A file keeps neither the sender nor the position of such a credit. `verify` matched rows only by those, and the export guessed the sender.

**Fix.** `verify` also names rows without a position that have the receipt's payee and amount, and says how many there are. The tables leave `from_shard` empty if several shards have lost blocks.

**What stays.** Two lost payments of one amount to one payee cannot be told apart. Either payer owes as much.

**Cost.** None.

**Tests.** `lost_tails::all_that_follows_an_accepted_gap_…`, and `a_credit_without_its_place_…` in `fleet.rs`.
