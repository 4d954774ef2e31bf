# `verify` looked for a split fare's debt by its first leg (after-2)

**Found by** an independent tester of recoveries.

**How it showed.** The second leg was a `credit-without-debit`, and `verify` named no row. By the runbook its payee was paid again.

**Cause.** Only the first settlement was matched.

**Fix.** It names the row of each leg, or says that there is none.

**Cost.** None.

**Test.** lost_orders.rs, `a_lost_debit_is_run_anew_only_if_no_payee_has_kept_its_credit`.
