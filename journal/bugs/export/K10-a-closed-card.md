# A closed card was open again, though a source showed its close (K10)

- **Found by:** a review of the documents.
- **How it showed:** a card was closed after an accepted gap, or in lost blocks before its account moved to a shard that survived.
- **Cause:** nothing beyond the cut was read.
- **Fix:** a card or a mandate is closed if a `Close` follows the gap, or a later state of its account lacks it. A hold stays open, since the debit that closed it is not counted.
- **Cost:** a close that no source shows is still lost.
- **Test:** `lost_tails::operations_after_lost_ones_keep_their_records_and_a_card_that_a_backup_shows_closed_stays_so`, and `lost_tails::all_that_follows_an_accepted_gap_is_listed_even_from_history_files`.

**The rest was called impossible, and a review checked that.** No export can count a block that no source has, so it holds for the export. It does not hold for the system:
validators could withhold their votes until an archive has the block, at the cost of a round trip for every fare, and of all fares while archives are down.
That was not built, since the loss takes all seven of a shard's disks, and every promise assumes at most two faults.
The expected failure is `lost_tails::a_final_fare_that_no_archive_has_outlasts_all_disks`.
