# A payee who had spent an undone credit was paid again (K7)

- **Found by:** a review of the documents listed it, and an independent tester showed it on real processes.
- **How it showed:** a wage of 1,200 came to 2,400, at the operator's cost.
- **Cause:** the export covered the credit, and also left it to be paid anew.
- **First fix,** since deleted: it is kept whole, and listed as `credit-spent`, which the payee owes to the bearer. The command's `payout run` pays an equal line to the bearer. The reference
  of that leg keeps a second payout from doing so too. Rejected: undoing what the payee spent, which sources prove; charging a hold that may be a stranger's; and giving the bearer a
  mandate that the payee never signed.
- **Its cost:** one read and one search for each such line. `collect` and `capture` can pay only their own payees, and the TypeScript SDK has no list, so there the payee is
  paid and stays listed as owing. Two payouts that reach equal lines in the same instant can both repay one debt.
- **Second fix:** the payee opens with a lien (D9), a hold that may exceed its balance. So the ledger keeps the repeated credit for the bearer, whoever pays it, and repays each debt once. That also ends the race of two payouts.
  Not built: letting bound debits pay the bearer, since nothing at the payers' shards could make that happen once; and diverting the credit as it lands, which would touch every fare, the archive's lines and the next export.
- **Cost:** the payee can spend nothing until the debt has arrived, as is so for one whose credit was undone. After the TypeScript SDK's jobs the money is reserved, but stays in the payee's balance until `holds release`.
- **Found on the way:** `payout run` counted a `credit-spent` of a lost hold as paid, so that both payer and payee owed it to the bearer. Such a line is now unpaid.
- **Tests:** in `lost_tails`, `a_wage_that_was_spent_…_repays_the_bearer_and_only_once`; `what_was_collected_or_captured_…` and `…_is_not_paid_again_by_the_library`, which were the expected failures; and
  `a_spent_wage_whose_hold_was_lost_…`. The last of the SDK's `office-recovered.test.ts`. All five were seen to fail with an export that makes no lien.
- **A payee with 16 open records** at first got no lien, since every verifier refused a 17th. They now take 32, and the ledger still lets nobody make a 17th. Each recovery adds at most one lien,
  so the room lasts for 16 recoveries in which nothing is repaid. Rejected: a bound of 17, which a second recovery with another bearer exceeds; and closing one of the payee's cards.
  The cost is that older clients call such an account's reading malformed. The test is `a_payee_with_sixteen_records_…`, which was the expected failure.
- **An export of `4eb78bfe` has no liens,** as an independent tester saw. It does not name its bearer, so `init` cannot add them, and warns. `export --from` now takes such a `final` export alone, gives its shortfalls back
  to the account that is named, and has them borne anew. A network that has opened from one already is not mended. The test is `a_final_export_of_layout_5_…`.
- **An independent tester of the fix** found that a payee who was paid within the lost shard, and then moved, got no lien (cellars-3). No stream shows such a credit, so its row is `overdrawn`.
  Those rows now get a lien too. The test is `a_payee_that_moved_off_the_lost_shard_…`.
