# Debits that followed a lost one were made again (K9)

- **Found by:** a review of the documents listed it, and an independent tester showed it on real processes.
- **How it showed:** wages of 40,000 were paid as over 73,000, and fares of 750 were collected as 1,000.
- **Cause:** their money was counted, but their records stayed as they were, since `expected` was not the total.
- **Fix:** a total is the sum of the counted debits. That would be wrong for a payout, whose total is also its place in the file: it would skip the lost lines and repeat
  the last ones, which equal lines hide. So a payout's debits after a lost one are undone and listed, and `verify` says so.
- **Cost:** those payees wait for `payout run`.
- **Test:** `lost_tails::operations_after_lost_ones_keep_their_records_and_a_card_that_a_backup_shows_closed_stays_so`, and `disasters::`.
