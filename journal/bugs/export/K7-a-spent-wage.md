# A payee who had spent an undone credit was paid again (K7)

- **Found by:** a review of the documents listed it, and an independent tester showed it on real processes.
- **How it showed:** a wage of 1,200 came to 2,400, at the operator's cost.
- **Cause:** the export covered the credit, and also left it to be paid anew.
- **Fix:** it is kept whole, and listed as `credit-spent`, which the payee owes to the bearer. The command's `payout run` pays an equal line to the bearer. The reference
  of that leg keeps a second payout from doing so too. Rejected: undoing what the payee spent, which sources prove; charging a hold that may be a stranger's; and giving the bearer a
  mandate that the payee never signed.
- **Cost:** one read and one search for each such line. `collect` and `capture` can pay only their own payees, and the TypeScript SDK has no list, so there the payee is
  paid and stays listed as owing. Two payouts that reach equal lines in the same instant can both repay one debt.
- **Test:** `lost_tails::a_wage_that_was_spent_before_its_debit_was_lost_repays_the_bearer_and_only_once`.
- **Still open:** `collect`, `capture` and the libraries' plain payouts pay such a credit again. The payer is charged once, the payee gets 2,400 for 1,200, and the bearer must collect the debt.
  `lost_tails::what_was_collected_or_captured_and_then_spent_…` has an expected failure for each command, and `…_is_not_paid_again_by_the_library` one for Rust's `run_payout`. The TypeScript SDK's payout has no such test.
