# A gate's hedges back off

**The problem.** On a crowded host, [half of all fares were given up](../measurements/the-whole-path-together.md#deployed-under-noise) with hedges, and none without. Once waits passed 150 ms, every fare was sent twice.
A gate whose last loser was still under way opened a new connection for that, and a handshake costs a gateway as much as four fares.

A gate cannot tell a dead gateway from a slow network by one fare. So its first slow fare must be hedged, whatever the rule. It taps every few seconds, and knows nothing of other gates.

## Options

Only the last was built. The others fell to arithmetic.

| Rule | Hedged while all is slow | Why not |
|---|---|---|
| A bucket of two hedges, and a tenth of one for each fare | 10% | a gate with an empty bucket never hedges, so a dead gateway costs its rider 2 s. On a slow link it is always empty |
| Hedge only after a quick fare | none, but 25% when half of the fares are slow | one change of leader leaves the next rider without a hedge |
| Hedge when a fare is slower than the last nine | 10%, if the waits are steady | while a queue grows each fare is the slowest yet, and that is just when it matters |
| The gateway says at once that it has the fare | none | a starved gateway cannot say so in time, and one may die after it has |
| **The delay doubles whenever it runs out, and loses a sixteenth with each request** | 9%, and one more for each doubling of the wait | |

It is one number, and its bound holds for any waits: each hedge doubles it, it takes 10.7 requests to halve, and it can run out only while it is shorter than a fare's wait.
A gate always has a hedge, if a later one. After one slow fare the delay is 281 ms, which leaves a far spare 200. The requests for news shorten it too, so a gate with few riders forgets a bad minute within ten.

Two more things made load:

- **A hedge waits until its gateway has answered the gate's earlier fare.** So it never opens a second connection. It waits, and is not dropped, since the first gateway may really be dead.
- **A fare that has used up its patience goes to no other gateway.** A 504 at the deadline counted as a failure, after which the next is asked at once. That would have doubled the load again, once the delay had outgrown the patience.

**The price.** A gate that has just waited over 300 ms, and over 150 before that, hedges after about 500. If its gateway dies within its next six fares or so, one rider waits over 500 ms.

## Figures

`deployed+quarter+short+noise` of [the probe](../trials/whole_path.py), once each, on eight cores of a Xeon:

| | p50 | p99 | Longest | Gateways' cores for accepting and handshakes; for fares | The lab's µs a fare |
|---|---|---|---|---|---|
| before | 425 | 1,305 | 1,596 | 0.5; 0.5 | 394 |
| after | 91 | 258 | 337 | too little to list; 0.6 | 75 |

**Tests.** The `hedges` of `cases.json`, on a virtual clock, in the lab and in TypeScript. The Rust gate has real threads, so `failover.rs` holds its answers back by hand.
