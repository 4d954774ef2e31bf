# A paid debit's retry was `key-reused` after a change of key (f8-clerks-5)

**Who found it.** An independent test of the fixes to the back office.

**How it showed.** A mandate's key paid 100 under an idempotency key, and its next key paid 200 under it. The retry of the 100 was then denied as `key-reused`. The fix of f8-porters-2 caused it.

**Cause.** The rows of a key were judged in turn, and the signer's own came first.

**Fix.** What any row shows to be paid is a repeat. Both checkers know that.

**Tests.** `a_debit_stays_a_repeat_…` in the chain's `owed.rs`. The test of f8-porters-2 had asserted this very answer in passing, for the amount that the earlier key had paid, and now expects `repeated`.

**Cost.** None.
