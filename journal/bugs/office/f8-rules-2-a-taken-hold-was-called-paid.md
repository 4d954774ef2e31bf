# A payout whose hold something else had taken was called paid (f8-rules-2)

**Found by** an independent test of the payment rules.

**How it showed.** One capture of a payout's whole hold, and `payout run` said that 20 of 20 lines were paid. None was. A debit of exactly 8 wages made it skip those, in the TypeScript SDK too.

**Cause.** A run counted lines for as long as their sums fitted the hold's total. It also took the last debit's key for proof of all before it, although a run that had skipped lines also writes that key.

**Fix.** The total says only where to go on. Each debit that the run has not paid itself is proven: it is sent again, which can only be a repeat or be denied, or else its receipt is fetched from the archive. Lines without proof are `unknown`, and the rest are still paid. Keys are asked while the hold is open, since the ledger then shows a new key what the old one has paid.

**Test.** `payout_proofs.rs` and `payout-proofs.test.ts`: `what_something_else_has_taken_…`. Two older tests stood in for a killed run with one debit of 8 lines' sum, which is this bug. They now send the run's true first debit.

**Cost.** A run of a payout that is done sends one denied operation for every 8 lines, 32 at a time for each hold, where it sent one for each hold. Debits without keys need an archive. After a recovery those are `unknown`, and the old archive has them.
