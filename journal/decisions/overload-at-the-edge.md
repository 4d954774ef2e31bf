# An overload is refused at the gateway

**The problem.** At ten times a shard's rate through gateways, no fare ended as `busy`, waits reached 77 s, and leaders changed 79 times. Direct clients had none of that.

**The cause.** A session [believes `busy`](believing-busy.md) once it has been served less than it offered for a second. Behind gates that never comes true. In a quarter of a second every gate has a rider waiting,
and from then on new fares come exactly as fast as old ones end. The backlog stood, and was resent and hedged.

## The rule

A gateway sheds load once the leader **serves it at least three quarters as fast as usual, and refuses twice as many new riders as it serves**. Receipts cannot be forged, and a liar or a stall makes them fewer. So this needs a real surge, and the leader's word alone still ends no fare.
The refused must also be twice its usual rate, [counted from when the first of them began](../bugs/stops/stops-x43-a-short-stall-looked-like-a-surge.md). It is judged again every 250 ms. A milder overload is proven by the older rule, after a second or two, and then shed alike.

- The gateway keeps as many fares open as the leader held when it last refused one, and one more for every eight receipts. The rest are answered before their signatures are checked.
- The answer is the old one, `unknown` with the reason `busy`, since another copy may be paid. It has `Retry-After: 1`, which tells a gate that its spare would do no better.
- Resends, and a signer's second open fare, get no place until no rider has been refused for 250 ms. A copy of an open fare is not sent at all.
- A leader that refuses riders refuses reads too, and the client asks a follower. The gateway refuses no read, since reads use none of the shard's rate.

## What was tried

One shard with a rate of 2,500, offered 25,000 through four gateways in the four sites, on the virtual clock, once each. The first two rows are of 4 s, and the others of 8.

| The evidence | p99 until the excess is told, ms | |
|---|---|---|
| a large block with a fare that was sent after the refusals began | 1,618 | the quick rule never held, and the old one did the work |
| the same, or a large block one usual wait later | 1,573 | **the wrong guess:** at that rate no block has 64 records. And a shard that caught up after a stall had 2,067 fares shed |
| served as usual, one usual wait after the refusals began | 462 | the queue stretches the usual wait |
| served as usual, after 32 refusals (chosen) | 21, and 31 with 48 gateways | no fare is shed after stalls of 1 to 2.2 s, or under any of the lab's lies |

With real processes, the first version missed the onset at one gateway of four, and then had the old trouble for good: waits of 9 s. So a backlog that has not shrunk for a second now counts as refusals.
The usual rate first began at zero, which let a liar that served 30% be believed in a session's first seconds. A test caught that.

## With real processes

Two shards with a rate of 2,500 each, four gateways with 3,000 gates each in the four sites, and 50,000 fares a second for 4 s. Three runs on 32 EPYC cores without IFMA, `--profile measure`. The old build was not run beside them.

| | Each run |
|---|---|
| Until the excess hears `busy`, ms: p99; longest | 34, 35, 35; 46, 43, 72 |
| Changes of leader | 0 |
| p99 of those served: in the first second; after it | 757, 700, 400; at most 194 |
| p99 in the first second after the overload; in the next | 110 to 123; 43 |

The overload was cut from 8 s to 4, since the lab resends every refused fare at the shard's rate before it closes. The full 8 s ran on the virtual clock, with no change of leader.

## What is left

- A leader takes a burst of one second before it refuses anyone. Those fares are paid, and wait that long.
- After 10 s a session no longer excuses its leader, and shows a few refused fares to the followers. On the virtual clock, an overload of 14 s then cost one honest leader (L3).
