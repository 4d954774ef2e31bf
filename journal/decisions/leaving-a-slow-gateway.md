# Leaving a slow gateway

**The problem.** [At full size](../measurements/where-the-time-goes.md) the p99 was three to seven times the median, because of single slow hosts. With one of four gateways stopped for a third of the time, in spells of 20 to 250 ms, the p99 went from 78 to 254 ms.
A gate learnt of that only from its own rider, who waited [150 ms or more](hedges-at-the-gate.md) and then a whole fare. It went home 5 to 15 s later, and learnt it again.

## The least that is possible

A fare takes about 50 ms, and a spare is 10 to 30 ms further away. So if the slow site's gates knew, the p99 of all fares would be about 85 to 100, and that is the limit.
Half of that site's fares meet a stall, which is 12% of all. A hedged fare costs the delay and then the spare's fare, which is 130 ms or more for any delay that is longer than a usual wait.
So either a gate sees a stall within 20 ms, or under 1% of fares may meet one. The two designs are those two ways.

**The budget is the gateways' processors.** In the deployed set-up each has one core, and on an EPYC uses 77% of it. With one away, the other three use 96 to 99%. So every packet that a design adds shows in the tail.

## Pulses, which lost

The gateway sends `102 Processing` at once, and again after 60, 180 and 420 ms. A gate hedges when one is 20 ms late, and that allowance doubles whenever it runs out. It is [a patch](../trials/pulses.patch), for the gateway and the lab.

- It needs no memory, so it is the better design for gates with few riders: 125 ms for 145, with a tap every 8 s.
- It cost a gateway 12% more for each fare. Busy gateways were then late with their pulses, 13% of fares were hedged with nothing wrong, and that made them later still.
- nginx 1.22 takes a 102 for the final answer, and passes the true one on as its body. So the trial asks for pulses in `Connection`, which nginx drops, and gates behind it would have none. haproxy passes them.
- ureq skips interim answers, so the Rust and C gates would need a transport of their own. That was not built.

## The gateway says how it is, which we kept

| Part | Rule |
|---|---|
| `Stalled` | Each thread sleeps for 20 ms at a time. If it wakes 20 ms late, not counting its own work, that is a stall. Answers give the share of the last 4 s, unless it is 0. A gate prefers another gateway from 5%, if that one has less than half as much |
| The delay | Three times the second longest of that gateway's last eight waits up to 150 ms, twice that wait beyond, and at least 50 ms. It is at most four times the longer of the last two, and at most 300 ms after 15 s without a fare |
| `Hedged-After`, `Hedge-After` | A spare declines a hedge that has waited less than twice its own median wait and lag. The gate asks again at that time, and takes it for its delay |
| A tie | A gateway that answers within 30 ms of the spare has lost by chance, and keeps its gate |
| One address | It gets the hedge itself, after 250 ms or more, since it may be a proxy's |

With nothing wrong it adds no packet and no byte, and 50 wake-ups a second for each thread. Both shipped proxies pass the three headers, and older gates and gateways ignore them.

## Wrong guesses

- **That hedging sooner is the gain.** We began with 1.25 times the usual wait. Without `Stalled` that gave a p99 of 211, with it 111. It hedged 2.4% of fares with nothing wrong, and with a site lost the p99 was 394, where `32b0f75c` has 140. With 1.5 it was 223. With 2 it was 371 under steal, and 159 with a least delay of 150 ms. The fares that wait for a new leader are all hedged, just when three gateways do the work of four.
- **That a declined hedge is nearly free.** It is a whole HTTPS exchange. So a gate must remember it.
- **That a spare should take what is above its own 94th percentile.** That admits 6% of all fares by construction, and under noise it was worse than `32b0f75c`. A new leader's burst of late receipts also raised it just when a dead site's gates needed their spares: the longest wait was 590.
  The median of a sample every 10 ms has neither fault.
- **That a late timer is a stall.** Gates left 8,173 times where 2,000 had cause to, probably because gateways that were only busy sent theirs away. It was 2,206 once a thread's own work was left out, though the delay changed too.
- A gate whose first choice still owed an answer dialled it again, and under noise the lab ran out of files. It now begins with one that owes none.

## Figures

They are from [`slow_gateway.py`](../trials/slow_gateway.py), on 32 virtual EPYC cores with seed 1, **one run each.** A cell has the p50, the p99 and the longest wait in ms, and then the hedges, of 300,000 to 500,000 fares.

The designs, with `--profile measure` and the first delay of 1.25:

| What stutters | The gateway's word | The same without `Stalled` | Pulses |
|---|---|---|---|
| nothing | 54 / 73 / 104; 7,291 | | 76 / 169 / 225; 38,405 |
| a gateway | 66 / 111 / 261; 24,848 | 60 / 211 / 331; 31,493 | 103 / 575 / 908; 67,248 |
| the same, at a twentieth of the rate | 46 / 145 / 243; 1,196 | | 45 / 125 / 192; 1,788 |
| a whole site | 65 / 165 / 338; 36,980 | | 90 / 358 / 570; 57,379 |

Release builds in turn, with the second delay of 1.5 and the 94th percentile:

| | `32b0f75c` | That build |
|---|---|---|
| nothing | 55 / 78 / 98; 74 | 53 / 72 / 94; 1,673 |
| a gateway stutters | 61 / 254 / 363; 2,701. This run met steal | 65 / 111 / 242; 4,348 |
| a site stutters | 57 / 258 / 427; 3,977 | 65 / 171 / 432; 23,883 |
| a site is lost, and returns | 57 / 140 / 321; 2,926 | 61 / 223 / 590; 13,043 |
| its validators are cut off, in noise | 34,399 given up; 25,542 | 94,739 given up; 53,067. With no hedges, 11,457 |

Release builds in turn, with a delay of twice the wait and the median. That build also has the round's other changes. **Except in noise, this machine lost 2.5 to 5 cores to steal,** so the rows differ by chance too.

| | `32b0f75c` | That build | With a least delay of 150 ms |
|---|---|---|---|
| nothing | 78 / 124 / 190; 15,348 | 82 / 138 / 218; 129 | |
| a gateway stutters | | 81 / 220 / 677; 18,313 | |
| a site stutters | | 73 / 155 / 280; 5,582 | |
| a site is lost, and returns | 68 / 190 / 419; 4,176 | 99 / 371 / 988; 12,226 | 69 / 159 / 402; 3,190 |
| its validators are cut off, in noise | 81,193 given up; 29,914 | 38,686 given up; 25,322, of which 12,159 were declined. With no hedges, 28,282 | |

**The final delay was chosen from that last column, and has not run in this set-up itself.** For its waits it is the same 150 ms.

## What stands in the way

- **The first rider to meet a stall still waits for 150 ms** where fares take 50 to 75. So does every rider of a gate that has had no answer since the stalls began. Hedging sooner cost more than it gained in each of three runs with a site lost.
- **A p99 of 110 with a gateway stuttering** was nearly met on a quiet machine, at 111, by an earlier delay, and missed under steal. With a site stuttering it was 155 to 171, for a target of 120. The three gateways that are left have no processor time to spare.
- **In noise, fares are given up with no hedges at all,** so U23 is open. The median is 4 to 6 s with hedges or without: that machine is beyond its capacity. Hedges no longer double the median, but they are not free.

### Real gates

Forty Rust example gates tapped twice a second each, on one shard of `32b0f75c` with no distance. Their first gateways stuttered together for a minute. These are three runs of 1,200 taps a row, on a shared machine, with a delay of twice the wait. For such quick fares it is 50 ms or little more by either rule.

| Gate | Gateways | p50 | p99 | Longest |
|---|---|---|---|---|
| `32b0f75c` | `32b0f75c` | 11 to 13 | 172, 176, 174 | 213, 238, 218 |
| `32b0f75c` | new | 12 to 15 | 171, 178, 177 | 228, 248, 217 |
| new | `32b0f75c` | 10 to 13 | 81, 74, 90 | 159, 137, 146 |
| new | new | 10 to 13 | 32, 27, 35 | 61, 74, 103 |

**Tests.** The `hedges` of `cases.json` run on a virtual clock, in TypeScript and through the lab's gates, which share `gate/hedge.rs` with the Rust and C gates. `failover.rs` has the real gate's threads, and `processes/hedges.rs` a real gateway's headers.
