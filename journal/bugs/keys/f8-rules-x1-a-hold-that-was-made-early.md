# A keyed hold repeats one that the rider made early (f8-rules-x1, open)

**Who found it.** A review of the fix for [f8-rules-1](f8-rules-1-a-rider-makes-a-capture-look-paid.md).

**How it shows.** A rider who can guess the idempotency key of an operator's `hold` makes that very hold ahead of time, and releases it once it is overdue. The operator's `hold` is then `repeated`, and its capture is denied.

**Cause.** To the ledger this is a late retry. A row does not say how its hold ended.

**What was tried.** [On paper](../../decisions/owed-keys.md#a-holds-terms): the end among the terms, a denial once the first is overdue, and a second hold. The first two refuse honest retries, and the third lets a job capture twice.
A fix needs the row to learn whether the hold's own key closed it, and so a way from a hold to its row.

**Test.** `a_hold_does_not_repeat_one_that_the_rider_made_early_…` in the chain's `owed.rs`, which is expected to fail.
