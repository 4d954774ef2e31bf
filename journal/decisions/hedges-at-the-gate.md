# A gate's hedges back off

This rule has been [replaced](leaving-a-slow-gateway.md).

**The problem.** On a crowded host, [half of all fares were given up](../measurements/the-whole-path-together.md#deployed-under-noise) with hedges, and none without. Once waits passed 150 ms, every fare was sent twice.
A gate whose last loser was still under way opened a new connection for that, and a handshake costs a gateway as much as four fares.

A gate cannot tell a dead gateway from a slow network by one fare. So its first slow fare must be hedged, whatever the rule. It taps every few seconds, and knows nothing of other gates.

## Options

Only the last two were built. The others fell to arithmetic.

| Rule | Hedged while all is slow | Why not |
|---|---|---|
| A bucket of two hedges, and a tenth of one for each fare | 10% | a gate with an empty bucket never hedges, so a dead gateway costs its rider 2 s. On a slow link it is always empty |
| Hedge only after a quick fare | none, but 25% when half of the fares are slow | one change of leader leaves the next rider without a hedge |
| Hedge when a fare is slower than the last nine | 10%, if the waits are steady | while a queue grows each fare is the slowest yet, and that is just when it matters |
| The gateway says at once that it has the fare | none | a starved gateway cannot say so in time, and one may die after it has |
| The delay doubles whenever it runs out, and loses a sixteenth with each request | 9%, and one more for each doubling of the wait | it goes on probing. Under noise 17% of fares were hedged, and most gates ended up on a far spare by chance |
| **The delay is twice the longest silence that was borne lately, and loses a sixteenth with each request** | one for each doubling of the wait, and then none | |

It is one number, and has a bound for any waits: each hedge doubles it, it takes 10.7 requests to halve, and it can run out only while it is shorter than a fare's wait.
A silence ends with an answer or a hedge, so a fare that waited for a new leader only doubles it. After one such fare the delay is 281 ms, which leaves a far spare 200.
A gate always has a hedge, if a later one. The requests for news shorten the delay too, so a gate with few riders forgets a bad minute in about a quarter of an hour.

Two more things made load:

- **A hedge waits until its gateway has answered the gate's earlier fare.** So it never opens a second connection. It waits, and is not dropped, since the first gateway may really be dead.
- **A fare that has used up its patience goes to no other gateway.** A 504 at the deadline counted as a failure, after which the next is asked at once. That would have doubled the load again, once the delay had outgrown the patience.

**The price.** A gate has its receipt within 500 ms of a gateway's death only while its recent fares have taken under about 170 ms, or just one has taken longer. After a bad spell it needs up to 30 fares to be back at 150.

## Figures

`deployed+quarter+short+noise` of [the probe](../trials/whole_path.py), once each, on eight cores of a Xeon:

| | p50 | p99 | Longest | Gateways' cores for accepting and handshakes; for fares | The lab's µs a fare |
|---|---|---|---|---|---|
| no rule | 425 | 1,305 | 1,596 | 0.5; 0.5 | 394 |
| the first rule | 91 | 258 | 337 | too little to list; 0.6 | 75 |

At full size, on 32 virtual EPYC cores, with `--profile measure` and four cores a gateway. Three runs each, of `deployed+short+noise+cores4` and its `unhedged`. Steal was 0.5 or less. The first rule ran on another machine than the other two rows.

| Under noise | p50 | p99 | Given up, of 240,081 | Hedges | Changes of view |
|---|---|---|---|---|---|
| no rule (one earlier run, of a release build) | 5,600 | never | 68,496 | | 32 |
| the first rule | 1,813 to 3,121 | never | 3,251; 3,933; 3,567 | 39,000 to 43,000 | 19 to 27 |
| the second | 1,035 to 2,030 | 1,926; 3,469; never | 1,717; 1,015; 4,053 | 21,000 to 28,000 | 11 to 36 |
| no hedges | 437 to 790 | 992; 2,059; never | 742; 2,911; 1,946 | 0 | 2 |

**Fares are still given up, with hedges or without.** In the last two rows each was refused as `busy`. That machine is beyond its capacity, and most riders queued for a gate.
Hedges still more than double the median there. Each gate sends about three while its delay climbs to the wait, and these runs have only 30 fares a gate. One hedge in four wins by chance, which parks its gate on a far spare for up to 15 s.
A hedge may also cost more than a fare, since the spare's session asks the leader for one receipt and may turn to the followers. That was not measured. A spare that knew a hedge for one, and refused it while it is slow itself, could end those too.

| `deployed+lost+cores4` | Steal | p99 | Longest at the loss | Longest at the return | Given up |
|---|---|---|---|---|---|
| the first rule | 4.2; 0.1; 1.5 | 203; 124; 150 | 336; 371; 301 | 489; 295; 360 | 0 |
| the second | 1.4; 1.3; 1.1 | 133; 129; 136 | 330; 334; 320 | 357; 328; 313 | 0 |

The slow second at the return is probably the validators': they come back at once, and the gates over the next 15 s.

**Tests.** The `hedges` of `cases.json`, on a virtual clock, in the lab and in TypeScript. The Rust gate has real threads, so `failover.rs` holds its answers back by hand.
