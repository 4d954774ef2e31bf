# A rider who walks to another gate after `unknown` can pay at both (K2)

**Found by.** A review.

**How it showed.** The first gate says "tap again". The rider pays at the next, and the first fare is paid late.

**Cause.** Gates share nothing, and a card keeps nothing. While the first fare is on its way, the second gate sees exactly what it would if the card had never tapped before, so it must charge. Only the ledger could then refuse one of the two, and it cannot tell them from two rides.

**Fix.** Rule 8, in both gates. A gate may have a till, a small account of its own. Thirty seconds after a fare was signed, it pays back whatever of it is proven paid and has opened nothing.
It asks nothing of cards, and trusts none. It stays open for a gate without a till, which owes the card a ride. Barriers that share one `Gate` do not have the bug.

**What else was tried.** Each was worked through against the gates' rules and tests, and only the last was built, later.

| | Why not |
|---|---|
| Withdraw every fare whose tap ends as `unknown`, as after a refusal | It helps only if no validator got the fare; in a stalled shard they keep it. And only sending a fare gets its receipt without an archive, so every short outage would end in honoured rides |
| The same bytes at every gate, from a nonce and an expiry that are fixed for a minute | One receipt then opens every gate of the merchant for that minute, and two taps across the minute's end still pay twice |
| The card shows its last fare to the next gate | The same free rides, and cards would need a memory |
| A debit with `expected` | It takes a read before each fare, which a gate's token may not make. If the first fare wins, the second gate denies a rider who has paid |
| The gate refunds a ride that is not claimed | A gate had no key, so that a stolen one moved no money. That was the wrong guess: a key to a few fares risks less than a day's honoured rides |
| The first gate hands the card a voucher for its fare, which the ledger lets one gate redeem | Cards need a memory, and must still be on the reader when the gate gives up |

**Why no default can mend it.** The second gate sees the same card and the same ledger, whether the first has opened or not. Only the first gate knows. If the second takes the card's word, every card rides twice for one fare.
So the first must act, by a key that moves money or by writing to the card. Both need something that only the operator can give it.

**The default.** The example gates take only demo wallets, so they can have one: the demo merchant's own key. A library cannot make up a key that has money.
For its gates without a till, `ridgeline give-back` runs the till's own code on the stopped gate's folder. Refunds by hand, which the manual advised, left the ride owed too.
With that, two tills may work on one folder. The ledger pays a return once only for one payer, so a return in doubt is now signed anew only by its own till.

A till has since become [a card of the merchant's](../office/a-refund-after-a-gates-return.md), and any till signs anew.

**Cost.** The rider is short of one fare for about 30 s. A stolen gate loses its till. A credential that is bound to payees cannot send such a transfer.
It also takes [a proof that the fare was paid](receipts-6-paid-unseen.md).

**Test.** In `crates/client/tests/cases.json`, the rides with a `till`, and "with no setting, a gate gives back…". In `crates/cli/tests/processes/client_gates.rs`, `a_rider_who_walks_to_another_gate_after_unknown_pays_once`.
The same story without a till is an expected failure beside it.

## The ending

Mended. "No default can mend it" assumed that the key must be on the gate. A gate now [reports the fare to its merchant's service](../../decisions/open-or-reverse.md), and does not start without that or a till.
The test is `refund_service::a_rider_who_walks_away_from_a_gate_without_a_key_pays_once`.
