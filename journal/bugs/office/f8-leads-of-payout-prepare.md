# A payout locked money half-way, and a lost plan could be last year's

**Found by** an independent test of the payment rules, and one of the clients, as leads.

**How it showed.** 17 of 71 `payout prepare` with little to spare were declined after some holds were made. By reading, `--recover` and `recoverPlan` gave the holds of the same lines from over 400 days before.

**Cause.** The check for room left out the unit that each hold's key locks. The oldest hold with the reference was taken.

**Fix.** An account that has a deposit for keys needs a unit more for each hold. The plan is that of the last holds that bear the payout's keys.

**Test.** The two tests of those names in `payout_proofs.rs` and `payout-proofs.test.ts`.

**Cost.** A reading does not show how many free keys are left. So the one payout that uses them up can still stop half-way. It names its holds, and goes on once a few units are added.
