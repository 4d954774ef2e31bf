# A rider who walks to another gate after `unknown` can pay at both (K2)

**Found by.** A review.

**How it showed.** The first gate says "tap again". The rider pays at the next, and the first fare is paid late.

**Cause.** Gates share nothing, and a card keeps nothing. While the first fare is on its way, the second gate sees exactly what it would if the card had never tapped before, so it must charge. Only the ledger could then refuse one of the two, and it cannot tell them from two rides.

**Fix.** None: it is open. The first gate owes the card a ride. Barriers that share one `Gate` do not have the bug.

**What else was tried.** Each was worked through against the gates' rules and tests, and none was built.

| | Why not |
|---|---|
| Withdraw every fare whose tap ends as `unknown`, as after a refusal | It helps only if no validator got the fare; in a stalled shard they keep it. And only sending a fare gets its receipt without an archive, so every short outage would end in honoured rides |
| The same bytes at every gate, from a nonce and an expiry that are fixed for a minute | One receipt then opens every gate of the merchant for that minute, and two taps across the minute's end still pay twice |
| The card shows its last fare to the next gate | The same free rides, and cards would need a memory |
| A debit with `expected` | It takes a read before each fare, which a gate's token may not make. If the first fare wins, the second gate denies a rider who has paid |
| The gate refunds a ride that is not claimed | A gate has no key, so that a stolen one moves no money |

**Test.** In `crates/cli/tests/processes/client_gates.rs`, `a_rider_who_walks_to_another_gate_after_unknown_pays_once` is an expected failure.
