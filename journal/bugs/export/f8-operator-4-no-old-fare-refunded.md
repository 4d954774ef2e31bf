# No old fare of an upgraded network could be refunded (operator-4)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `refund --old-database` said that the archive lacked blocks that the cut counts, though those were empty.
- **Cause:** the list of plain refunds needed an archive that reached the cut, and with backups among the sources none does.
- **Fix:** the list is the archive's and the tail's. For an export without a tail, an archive will do that has passed the switch to rules 8 and goes as far as the export's own did.
- **Cost:** without a tail, a plain payment back in the last blocks is not seen, as in a network that began with rules 8.
- **Test:** `recovered_tails::an_old_fare_of_an_upgraded_network_is_refunded_less_what_the_last_blocks_have_paid_back`.
