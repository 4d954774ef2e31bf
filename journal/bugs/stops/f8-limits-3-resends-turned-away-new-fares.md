# One token's resends got other tokens' new fares turned away (f8-limits-3, f8-gateway-8)

**Found by.** Independent tests of the limits and of the gateway.

**How it showed.** Beside 2,500 resends a second, over half of another token's new fares were told `busy`. Resends with many legs did it at a lower rate.

**Cause.** Resends were charged to the connection's one allowance, and once that was spent every fare of the gateway was refused.

**Fix.** [Resends have their own allowance](../../decisions/whose-refusal.md), with a reserve for tokens that send few. A follower that answers a resend no longer holds that against the leader. The same run now refuses 0 of 7,500.

**Test.** `resends_delay_no_new_fare_and_no_other_callers_resend`, in `client/tests/limits.rs`.

**Cost.** One connection may take a quarter of a validator's thread with resends, and another with reads and refused fares. They used to share one quarter.
