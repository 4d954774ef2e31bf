# One kept credit made five payments count as paid (operator-2)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** five equal top-ups were lost, and one credit was kept. All five were then `repeated`.
- **Cause:** an archive that ended before the cut, in any shard, made every payment one that might be counted, and those used no credit up.
- **Fix:** a payment's place says whether it is counted. Without one, the archive and the export's tail do, for the payer's own shards. Each credit stands for one leg.
- **Cost:** none.
- **Test:** `recovered_tails::a_kept_credit_is_that_of_the_payment_with_its_place_and_of_no_equal_one`, and `recovered_jobs::a_kept_credit_stands_for_one_lost_payment_and_for_none_that_is_counted`.
