# Fares that only backups had could not be refunded (operator-7)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** they were carried over, and `refund` and `give-back` found neither.
- **Cause:** both asked only the archive.
- **Fix:** the export keeps those transactions in `tail.bin`. See [one truth after a recovery](../../decisions/one-truth-after-a-recovery.md).
- **Cost:** about 250 bytes for each, in the export's memory and in that file.
- **Test:** `recovered_tails::a_fare_that_only_a_backup_had_is_found_and_refunded`.
