# A credit of one recovery counted in the next (keepers-1)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** a payment that the second recovery lost was `repeated`, for a credit that the first had kept.
- **Cause:** the kept credits of all earlier networks were one list.
- **Fix:** a payment is matched only with those of its own network.
- **Cost:** none.
- **Test:** `recovered_archives::a_credit_that_one_recovery_has_kept_is_of_no_payment_that_the_next_one_loses`.
