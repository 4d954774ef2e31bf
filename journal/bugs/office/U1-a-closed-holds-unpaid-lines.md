# A gateway could have paid lines called unpaid (U1)

**Found by** a review of the TypeScript SDK.

**How it showed.** A hold is closed half-way. A gateway understates its total, and `runPayout` returns lines that were paid, which the caller puts in a new payout.

**Cause.** A closed hold's total has no proof. The ledger contradicts a low one only if the next debit had a key that it shows to this signer. A debit goes without one when its account cannot pay for it, and no later run can tell that it did.

**Fix.** Receipts can prove that a total is at least so much, and nothing proves that it is no more. So lines are returned as unpaid only on the word of a `trustedGateway`. Otherwise they are `unknown`, and the error says so. We first meant to ask for trust only where the last debit that is shown had no key. A liar can stop at the last one that had. The command reads only the archive that its user names.

**Test.** `payout-proofs.test.ts`: a stranger's gateway that hides a debit which had no key. Three older tests now name their gateway as trusted.

**Cost.** A program that gets unpaid lines must name its gateway. U1's other cases are of refunds.
