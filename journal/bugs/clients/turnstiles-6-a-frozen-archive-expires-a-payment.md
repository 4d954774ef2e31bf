# Beside a frozen archive, a short-lived payment always expires (turnstiles-6)

**Found by** an independent tester of the gates: with PostgreSQL frozen, `pay --expires-in 1` ended as expired every time.

**Cause.** The command asked the archive about every transfer before it sent it, even one that it had just signed. **Fix.** It asks first only about one that was signed earlier.

**Test.** `paying_once::a_new_transfer_is_sent_without_asking_an_archive_that_may_hang`.

**What stays.** An order with a reference is still searched for before it is signed. Beside a frozen database that took 30 s, and it was then paid.
