# After a deleted day, no lost payment could be told (keepers-2)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `pay --resend` and `reconcile` went wrong as in operator-8 and operator-2, though the archive ended at the cut.
- **Cause:** they needed every block since the genesis.
- **Fix:** they need only the blocks that could have executed the payment.
- **Cost:** none.
- **Test:** `recovered_archives::an_archive_that_has_deleted_its_first_days_makes_an_export_and_tells_of_a_lost_payment`.
