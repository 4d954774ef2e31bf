# Pacing by the run queue

**The problem.** [The pacer followed the disk](../measurements/the-whole-path-together.md). With logs in memory it put a full machine's blocks 33 ms apart, and fares waited seconds. With a jittery disk and cores to spare it put them 18 ms apart,
and dropped the direct ballots. On separate machines, a leader whose host withheld its processors cut its window, and 2% of all fares were given up.

## The floor in four sites

One way, a to b is 5 ms, a to c 10, a to d 15, b to c 7, b to d 12, and c to d 8. Site d has one seat, and the others two. The gateway in d sets the p99. Times are in ms.

| | The path from d | Trips | With blocks 18 apart and syncs of 2, virtual |
|---|---|---|---|
| healthy, led from a | d, a, c, d | 33 | 55 |
| the same, without direct ballots | d, a, d, a, d | 60 | |
| a is away, led from b | d, b, d, b, d: all five are needed | 48 | 72 |
| the same, led from c | d, c, d, b, d | 40 | not built |
| a is lost | a fare tapped 33 before; 45 of silence; 89 for suspects, reports, the new view, opens, votes and commits | 167 | 170 to 176 |

So a p99 of 75 with a site away leaves 27 ms for the interval, two syncs and some twenty wake-ups. It needs blocks at most 12 ms apart, on a machine that then has no queue.
A longest wait of 200 leaves 33 for all that a real follower adds to its timeout.

## The signal

| Option | |
|---|---|
| The votes' excess, held to twice that of the leader's own ballots | as it was. A ballot that needs no sleep meets no queue, so a quick disk hid a full machine |
| How late the leader's timer rings | not built. It gives one sample a block, and none to a follower |
| **The thread's wait for a processor, for each turn,** from `/proc/thread-self/schedstat` | chosen. It counts every wake-up, and each validator has it |

Blocks are 40 such waits apart. The votes' excess stays for disks, at a third of its slope. Pressure is now a band of that one interval. A straggler holds back by its own signal, and no longer infers one from its leader's blocks.
Outside Linux only the votes count.

These are 2 s each, **once**, with [switches](../trials/run-queue-switches.patch) that changed during a run. That trial had 3 ms and 40 waits. Waits are p50 / p99.

| | Wait for a turn, µs | Blocks, ms apart | Waits |
|---|---|---|---|
| 32 EPYC cores, 4 shards: before; after | 89; 92 | 6; 6 | 37 / 42; 38 / 42 |
| the same, 48 shards through gateways, logs in memory: before | 2,716 | 34 | 560 / 1,208, and rising |
| 25 waits; 80 waits | 1,621; 1,230 | 38; 58 | 145 / 292; 122 / 197 |
| 8 Xeon cores, 12 shards through gateways, on disk: fixed | 1,257; 1,113; 991; 1,335 | 60; 45; 34; 26 | p99 202; 135; 142; 162 |
| the same: before; after, with 50 waits | 892; 986 | 42; 37 | 87 / 159; 88 / 133 |

**The best interval is flat, and far from 100 ms of p99.** On the EPYC with a disk, 48 shards and their gateways were beyond the machine at any spacing: even at 60 ms the median rose by the second.

## Whole runs

`4e7fb717` and `2ab70925` in turn, three times, on 32 EPYC cores without IFMA, `--profile measure`, by [the probe](../trials/whole_path.py). Steal was under 0.3, and every run passed the checker.

| p99; longest | Before | After |
|---|---|---|
| `deployed+cut+small+cores4` | 96, 89, 88; 269, 270, 220 | 89, 90, 91; 241, 247, 234 |
| its seconds while healthy; with the site away; that of the return | 78 to 95; 80 to 99; 93 to 108 | mostly 64 to 79; 83 to 102; 94 to 97 |
| its blocks, ms apart; validators' µs a fare | 17 to 20; 677 to 713 | 14; 739 to 743 |
| `packed+short+small+memory` | 911, 564, 934; 50 to 438 fares unanswered | 287, 360, 283; 769, 995, 623 |
| its changes of view | 47, 62, 49 | 24, 20, 12 |
| `packed+short+small` | 316, 259, 325; 605, 410, 577 | **547, 416, 418;** 917, 896, 660 |

**No target is met.** Deployed, the interval is now right for a healthy shard, but with five seats every sync's tail is a fare's: a round's p99 is 63 to 66 where 44 would do. The closer blocks cost 6% more CPU, so slack is still spent.
A cold start's first second still has a p99 of 440 to 600. The changes of view in memory were not traced.

**Packed on a disk became worse,** with blocks 46 to 48 ms apart for 51 to 59. So on a full machine the votes' excess counts twice again, which makes no interval there shorter than it was. [Measured later](../measurements/what-binds-rush-hour.md#no-regression), it is no worse than before.

## The other changes, each by itself

On the virtual clock, with two shards in the four sites and blocks 18 ms apart, one seed.

| Change | Before | After |
|---|---|---|
| Six clients of a block get ballots however far apart blocks are, and not two. p99 with a site away; once it is back | 76; 73 | 72; 57 |
| A far seat's vote is in time if only its distance makes it late. Packets between validators, a fare; p99 once the site is back | 1.93; 57 | 1.72; 54 |

A leader sleeps through fares only once 16 have gathered. So reads at a shard's share of rush hour wait as they did in `054f3004`, 20.5 ms for 22.1. They still pay on a full machine.

## A starved leader

Its seats stop for 10 to 60 ms at a time, half of the time, under 7,500 fares a second (`sim/timed/starved.rs`). Before, its large blocks earned it patience, so it was never deposed. Its slow rounds cut the window, and its queue counted as standing.

- A busy leader is due to run every 15 ms, and so sees its own stalls. Its heartbeat's `ballot_ms` now tells them too, if they persist. A follower that meets under a quarter of that suspects it. So a starved successor is passed as well, and the lead stays where all are starved.
- The window allows two stalls in a round, and a queue stands only after four.

| p99 of a second, ms | Before | After |
|---|---|---|
| the leader | 133 to 636, for good | 134 to 168, and then under 90 |
| it, its successor and a third | 148 to 1,142 | 241, 170, and then under 100 |
| those three, for up to 150 ms, with a timeout of 400 | 1,637 fares given up | none in two patterns of stalls, and **1,320 in a third** |

## A stall that is over

One sync of 86 ms, and then a paused leader, cost up to 474 ms. A stall that sixteen quick ballots have followed now earns the leader only its own length, unless it has recurred. That gives 223, where `054f3004` has 288.
A full machine takes longer over sixteen ballots than it remembers a stall anyway.

## A flood beside liars

A client counted a flooding signer's fares as offered. So once a liar was deposed, the new leader seemed to fall behind, and the riders that it turned away for a moment were given up. They also queued behind the flood for their resends and hedges.
Beyond its 64th open fare, a signer's fares now go last, and show no overload. With two shards on one virtual processor, riders' fares that were given up:

| Lie | `junk` | `censor` | `busy` | `withhold` | `equivocate` | `starve` |
|---|---|---|---|---|---|---|
| before | 526 | 1,040 | 353 | 498 | 1,544 | 92 |
| after | 0 | 0 | 0 | 0 | 0 | **626** |

"After" also has the later changes to the window. The last column was not traced. On `46ac63ea` it is 0 in three seeds, and the test now has that lie too.

A client now takes 500 ms without a receipt for a stall, where it took 2 s. Gateways otherwise shed 235 fares while a shard caught up after a stall of one second, by a hair's difference in timing.

## What failed, and wrong guesses

| Tried | |
|---|---|
| Scheduler slices of 0.1 to 10 ms, to tell a neighbour's busy loops from our own load | the wait for a turn stayed over 1 ms under noise, and no p99 was better. **So the signal cannot tell them apart,** and under noise blocks are 60 ms apart though they are not its cause |
| An interval by the root of the wait | 183 for 133, once. An idle machine's 90 µs would give 11 ms |
| "Cuts of the window hold a full machine in its collapse" | with no cuts it was the same. Blocks only seemed closer since a backlog was counted by its taps |
| All stalls widen the window | on one full processor the stalls are the load's own, and the window ran away: p99 599 for 160. Thirteen waits for a turn are now taken off |
| A first stall counts a quarter, at once | as good for the paused leader, but it also took patience from machines that had just turned slow |
| A leader sleeps only under pressure | one that turns a flood away then woke for each fare, at twice the cost, and was deposed |
| A leader's stalls are held against its followers' alone | where all seven shared two full processors, that changed three leaders in 14 s. It may now also stall for 40 of their waits for a turn |
| A starved leader is held to its followers' allowance | its own large blocks had raised that to 200 ms |

Not built: a successor chosen for its place. It would save 8 ms with a site away, for one more change of view, and put every leader in one site.
