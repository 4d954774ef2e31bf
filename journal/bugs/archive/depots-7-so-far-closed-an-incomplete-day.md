# With `--so-far`, a day said `closing` though it lacked payers (depots-7)

**Found by** an independent tester of the operator's tools. **Fixed.** Closed totals by prefix left out paid fares, and changed later.

**Cause.** The fix of [shelves-4](shelves-4-so-far-was-behind-for-ever.md) passed a credit whose debit was not archived, and the last line went by the account's own shard alone.

**Fix.** A day that has passed such a credit says `so far`. It cost nothing.

**Test.** `a_day_whose_credit_lacks_its_payer_is_not_closed`, in `archive/edges.rs`.
