# Fares of empty accounts got funded riders turned away (f8-limits-2)

**Found by.** An independent test of the limits.

**How it showed.** Beside 2,500 fares a second from empty accounts, 30% of another token's riders were told `busy`, and the leader was changed three times in 20 s.

**Cause.** All of a connection's payers who could not pay shared one rate, and the excess was `Busy`. Those that waited went to the followers, who counted each against the leader.

**Fix.** [Each token has that rate to itself](../../decisions/whose-refusal.md), and the excess is its own refusal. Followers count no detour for such fares while blocks hold enough of them. The same run now refuses 0 of 10,000, and changes no leader.

**Test.** `fares_of_empty_accounts_delay_no_funded_rider_and_no_other_callers_decline`, in `client/tests/limits.rs`.

**Cost.** Seven more bytes for each fare from a gateway. With several tokens, a connection may have 5,000 declines a second, for 1,250.
