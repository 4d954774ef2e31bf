# A card's lost debit paid a payee who had kept its credit (after-1)

**Found by** an independent tester of recoveries.

**How it showed.** The order of 700 was run again after a recovery, and its payee had 1,400.

**Cause.** `forget_if_lost`, a fix of the same day, freed an order under any authorization. The export undoes credits only for holds and mandates.

**Fix.** A card's debit is freed only if the cut is whole. Another `debit --expected` is not freed if a shortfall equals one of its legs. Without the cut, nothing is freed.
A capture whose credit was spent is still made again, as `debts.csv` asks: that is K7.

**Cost.** Such an order takes a `pay --resend`, and then `--allow-duplicate`.

**Test.** lost_orders.rs, `a_lost_debit_is_run_anew_only_if_no_payee_has_kept_its_credit`.
