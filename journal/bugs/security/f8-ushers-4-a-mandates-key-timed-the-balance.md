# A mandate's key learnt the balance from how long a refusal took (f8-ushers-4)

**Found by** an independent test of [an earlier fix](f8-a-strangers-debit-waits-for-a-top-up.md).

**How it showed.** Debits under a used idempotency key were `key-reused` in under 10 ms if the account had the amount, and in 20 ms if not. That gave the exact balance in 3 s.

**Cause.** Whether a debit waits for a top-up (Q9) was judged without the account's keys. A review found a second way: debits above the balance shared the low rate of those who cannot pay.

**Fix.** Execution and the wait use one ruling, so what would be refused for its key or its past does not wait. A signer who has the right, but may not see the balance, is queued as its payer's whatever the amount.

**Tests.** `hopeless::a_mandates_key_…`, in `client/tests/governed`.

**Cost.** Such a signer's debit that cannot be paid is judged once more, which takes processor time that depends on the balance. That was not measured. Its declined debits get their account's rate.
