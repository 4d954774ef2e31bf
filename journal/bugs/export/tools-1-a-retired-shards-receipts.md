# A retired shard's true receipts were called forgeries (tools-1)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** `verify` exited with 5 if it was given the other archive than the export had read.
- **Cause:** archives end a retired shard at different empty blocks, and a missing proof was taken for a false block.
- **Fix:** the export keeps the root at the shard's last transfer. An archive that ends too early gives `unknown`. The notice's height would serve too, but no archive stores it.
- **Cost:** none.
- **Test:** `lost_tails::an_archive_that_ends_a_retired_shard_earlier_than_the_export_still_proves_its_receipts`.
