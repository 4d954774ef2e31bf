# Fares in doubt

**Problem.** A shard forgets a fare 90 s after it is signed. A gate that had no receipt by then could not tell a paid fare from a lost one, and barred the card
([clients-10](../bugs/clients/clients-10-a-barred-card.md)). An independent review pointed out that any outage of over 90 s therefore barred, by default, every card that had tapped in it.
The rules were also written in the two example programs, so each real gate had to copy them.

**Options.** Only the last was built. The others were judged on paper, but for the first, which an earlier trial had turned down.

| | Charges twice | Needs | Verdict |
|---|---|---|---|
| Sign anew after the grace | whenever the first was paid | nothing | no |
| Believe one gateway's "never executed" | if it lies | an archive | stays, as a setting |
| Believe two gateways | if both lie, or share an archive that does, or are one behind two names | two URLs | a gate with one URL, the usual case behind a load balancer, is still barred |
| Two archives sign "never executed" | if both lie | a new signed message, archives that answer requests, gateways that reach two, a verifier in each SDK | cards stay barred while one archive is down, and in a network without two. An archive's denial also [comes late by the length of the outage](../bugs/clocks/clocks-x5-denials-after-an-outage.md), and needs every shard, so cards stay barred for a while just when it matters |
| Validators prove absence | no | ids kept for good, or a new commitment in every block | costs every fare for the sake of a few |
| **Honour the fare** | **no** | nothing | chosen |

**Why.** One signed fare gets one ride, whether it was paid or lost. That needs no word, no clock and no network, so it works during the outage too. Transit operators
take the same risk on a bank card's first ride.

**Cost.** The gate no longer opens only for a receipt. The operator loses each honoured fare that was lost or declined. A gateway that withholds can give rides to an accomplice
with empty cards, who waits 90 s for each. A limit for each card would be no limit, since keys are free. So the limit is the gate's: 1,000 in 24 hours, which is
about half an hour of a busy gate's riders at 30 a minute. That figure is a judgement, not a measurement. With 0, a gate behaves as before.

Signed denials would reduce that loss without one gateway being trusted. They could be added beneath this rule; they could not replace it.

**One place.** `client::gate` and `@ridgeline/sdk/gate` now hold the rules and the folder, whose layout is unchanged but for `honoured/`. A tap holds the folder from start to end,
and a late answer only while it is recorded. The console's page keeps its own store of one fare in IndexedDB, which tabs share.

## Replaced

Gates no longer honour fares. The table above lacks the option that won: sign anew, and have the first fare refunded if it was paid. See [open-or-reverse.md](open-or-reverse.md).
