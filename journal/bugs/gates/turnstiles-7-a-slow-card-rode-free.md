# A key that took 91 s to sign rode free (turnstiles-7)

**Found by.** An independent tester of the clients.

**How it showed.** On a healthy network, an empty key was told `unknown`, and was honoured at its next tap.

**Cause.** The expiry is set before the card signs, and the gate kept the fare however old it was by then.

**Fix.** Both gates drop a fare that has expired by then, and say `expired`. It costs one look at the clock.

**Test.** `a_fare_that_has_expired_by_the_time_that_it_is_signed_is_not_kept` in `crates/cli/tests/processes/client_gates.rs`; "a card that takes 91 s to sign…" in the SDK's `operations.test.ts`.
