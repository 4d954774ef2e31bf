# The thief of a replaced key had the rider's fares declined (f8-ushers-5)

**Found by** an independent test of [an earlier fix](f8-a-strangers-debit-waits-for-a-top-up.md).

**How it showed.** After `set-key`, the old key's transfers filled the account's four places to wait for a top-up. 12 of 20 fares just after a top-up were declined.

**Cause.** Only operations were asked whether money could help them. A replaced key's transfer looks like one that lacks money.

**Fix.** Nothing waits that a replaced key has signed, or that a freeze stops: not on arrival, in a leader's draft, nor at a follower that has just led. An open mandate's key could fill the places too, with debits above the balance, so each of an account's signers now has four of its own.

**Tests.** `hopeless::a_replaced_keys_transfers_…` and `a_mandates_debits_…`, in `client/tests/governed`.

**Cost.** A transfer that cannot be paid takes one more look-up. One account may take more of a validator's 256 places, as several accounts always could.
