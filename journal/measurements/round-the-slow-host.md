# Rush hour on many machines, after the changes to hedges and ballots

## The question

One machine cannot show steal on single hosts, nor links that fill with packets, and [those made the slowest 1%](where-the-time-goes.md).
**On the same hosts and in turn with `32b0f75c`, what is the p99 of rush hour with default settings? What is the longest wait when a site is lost and comes back?
Do 28 gateways carry 100,000 a second with no setting, and what gives way first above that?**

The smallest fleet that answers it is the one that showed those faults: 14 servers, eight load hosts, two archives and a checker, of eight cores each. It grows to 28 load hosts only for the last question.
The scripts are first tried on 13 hosts of two cores.

## The answer

**The p99 of rush hour is 110 to 116 ms, for 137 to 151 on the same hosts. The target of 100 is missed, and so are the other two.** The typical fare takes 59 ms, which is within twice the limit of 33.
28 gateways carry 200,000 a second with no setting, but only while every server is well.

The builds are `--release` of `b370c0ca` and `32b0f75c`, on EPYCs with IFMA. [The set-up, the limit and the method](where-the-time-goes.md) are as before. Later commits changed the gates' first delay, the throttle of a flooding payer, and which hedges a spare takes, and have not run here.
The checker passed all nine runs. They took 158 core-hours. Times are in ms.

### 60,000 a second through eight gateways

At second 30 the first site's servers are cut off and its gateways are paused, and at 50 they return. No fare was given up. The runs are in their order.

| Build | 5 to 29 s: p50 / p99 | 29 to 50 s | 50 to 70 s | The longest after 29 s | Healthy: validators' cores; packets a ms; servers' stolen cores | Views entered after the return |
|---|---|---|---|---|---|---|
| `32b0f75c` | 70 / 151 | 95 / 265 | 86 / 253 | 749 | 48.3; 1,129; 7.0 | 212 |
| `b370c0ca` | 58 / 110 | 79 / 245 | 67 / 145 | 579 | 41.2; 716; 5.2 | 26 |
| `32b0f75c` | 69 / 137 | 99 / 942 | 84 / 234 | 1,486 | 47.5; 1,138; 8.3 | 186 |
| `b370c0ca` | 59 / 111 | 86 / 264 | 69 / 276 | 1,023 | 40.4; 751; 7.5 | 55 |
| `b370c0ca` with the probe | 59 / 116 | 84 / 265 | 70 / 214 | 786 | 38.7; 665; 11.2 | 108 |

These compare whole builds. The pages on [hedges](../decisions/leaving-a-slow-gateway.md), [ballots](../decisions/a-budget-of-ballots.md) and [blocks](../decisions/fewer-blocks-on-a-wide-network.md) have what each change gains by itself, on one machine.

### Where the time goes

This is the last of those runs, with one fare in 256 traced. A cell has the typical fare / the slowest 1%, and in brackets when the median fare had finished that phase in half of the shards, in 90%, and in the last. The probe's patch applies to `b370c0ca`.

| | Healthy | A site lost |
|---|---|---|
| **The wait of those fares: p50 / p99** | **59 / 115** | **84 / 231** |
| **The limit,** for the median site / the farthest | **33 / 34** | **40 / 50** |
| Gate's queue | 0.7 / 3.0 (0.6, 0.7, 0.8) | 0.7 / 0.6 (0.6, 0.7, 0.7) |
| To the gateway | 1.0 / 18 (1.4, 1.6, 1.7) | 3.3 / 150 (1.6, 1.8, 1.8) |
| In the gateway | 0.9 / 5.0 (2.3, 2.5, 2.7) | 0.8 / 1.0 (2.5, 2.7, 2.9) |
| To the leader | 11 / 16 (14, 16, 18) | 11 / 24 (15, 18, 18) |
| Awaiting a block | 7.3 / 9.0 (22, 23, 28) | 8.8 / 33 (24, 27, 28) |
| Execute, propose | 0.8 / 1.1 (22, 24, 29) | 1.2 / 3.6 (26, 29, 30) |
| To the follower | 16 / 16 (37, 41, 48) | 17 / 19 (42, 47, 50) |
| Follower's check | 0.9 / 1.1 (38, 42, 49) | 1.5 / 7.5 (44, 50, 51) |
| Sync | 2.8 / 3.0 (41, 46, 51) | 3.8 / 16 (47, 54, 56) |
| Votes | 3.5 / 5.6 (44, 47, 51) | 18 / 17 (63, 74, 76) |
| Second round | 0.3 / 1.3 (45, 47, 51) | 3.3 / 7.4 (68, 78, 80) |
| Back | 12 / 26 (56, 60, 62) | 12 / 33 (80, 91, 92) |
| Gateway's check | 1.9 / 9.8 (58, 62, 64) | 2.1 / 4.5 (83, 92, 94) |
| To the gate | 0.4 / 20 (59, 63, 65) | 0.7 / 3.6 (84, 94, 99) |
| Gate's check | 0.2 / 0.6 (59, 63, 65) | 0.3 / 0.4 (85, 95, 99) |
| The p99 of half of the shards, 90%, the last | 107, 140, 156 | 200, 389, 428 |
| Receipts: fast; made of direct ballots | 96%; 77% | 4%; 98% |
| Leaders, %: computing, sending, receiving, writing | 10, 3.0, 5.4, 1.9 | 7.4, 2.3, 3.6, 1.7 |
| Leaders: on disk, in the run queue, asleep | 8.0, 16, 55 | 7.2, 18, 59 |
| Followers: computing, sending, receiving, writing | 5.0, 0.9, 1.8, 2.0 | 3.7, 1.0, 1.8, 1.6 |
| Followers: on disk, in the run queue, asleep | 9.2, 10, 71 | 7.7, 12, 72 |
| Gateways' threads: running, in the run queue | http 16, 21; pay 43, 18 | http 14, 17; pay 38, 14 |
| Servers' cores that were busy: half of them, 90%, the most | 56, 59, 63 | 59, 69, 75 |
| Load hosts' cores that were stolen, likewise | 4.5, 28, 28 | 4.1, 21, 21 |
| **Why the slowest 1% were slow** | a slower machine: 74% lost most on a host under steal, and 72% on one load host, which runs the gates too | the fault: 62% lost most on the way to a gateway, as gates turned to their spares, and 24% turned to a new leader |

With the site lost, 11% of the traced fares had a phase below −2 ms, for 0.1% in earlier runs. We did not find why, so that column's single phases are less sure than its sum.

### 100,000 a second and more, through 28 gateways

| Run | Fares a second | p50 / p99 | Given up | Servers' packets a ms | Views entered |
|---|---|---|---|---|---|
| 1, the first 15 s | 100,000 | 100 / 669 | 1,505 | 951 | 1,795 |
| 1, the next 10 s | 100,000 | 81 / 174 | 0 | 883 | 0 |
| 1 | 150,000 | 89 / 521 | 542 | 867 | 49 |
| 1 | 200,000 | 95 / 336 | 1,525 | 792 | 35 |
| 2, with one server starved, as in all that follow | 100,000 | 199 / never | 2.0% | 920 to 1,014 | about 2,000 |
| 2, with that server's site lost and back | 100,000 | 154 / never | 1.5% | 690 to 906 | 621 |
| 3 | 100,000 | 114 / 3,449 | 0.5% | 965 | 694 |
| 3 | 300,000 | 1,116 / never | 6.5% | 910 | 360 |
| 3 | 400,000 | 778 / never | 3.6% | 837 | 67 |
| `32b0f75c` | 100,000 | 713 / never | 8.1% | 1,132 | 1,523 |

A view is counted by each validator that enters it. From run 2 on, one server's host withheld 5 of its 8 cores, by chance.
A last run was to fix blocks 30 ms apart. It never began, since we put that setting outside its table in `node.toml`.

## What gave way

None of these has been brought back to one machine as a test.

1. **The tunnels.** At 100,000 a second, the thread that carries a healthy server's packets took 77 to 95% of a core. Servers send 880 packets a ms, for 1,130 with `32b0f75c`, and for 434 with blocks 30 ms apart in [the earlier run 6](where-the-time-goes.md#many-gateways-fill-the-links).
   So the budget helps, but blocks are still about 18 ms apart on links that are nearly full. The rate of fares is not what fills them: at 200,000 there were fewer packets.
2. **One starved server then tips it over.** Its 24 shards need second rounds, the others' links fill, and leaders on healthy servers are deposed as slow or silent. Whole shards turned fares away for a second or two at a time.
   That order of events is read from the logs, and was not traced. The pacer should widen blocks before a link is full, and a leader should not be blamed for a queue that its followers share, as in stops-x50.
3. **Hand-backs come all at once.** Servers that start seconds apart change their leaders, and 45 to 55 s later most shards go back to their first seats, through up to six views each. Runs 1 and 2 began their load just then.

## What stands in the way of the targets

| Target | What | The measurement |
|---|---|---|
| a p99 of 100 | Steal on a load host, which stalls its gates together with its gateway, so that no spare helps | The 11% of fares that met little steal had 54 / 87. In the first run, three of the four load hosts that we looked at had a p99 of 85 to 99, and the other 143 |
| no wait over 500 with a site lost | The first two seconds: the delay before a hedge, a new leader, and a far spare add up. Later, changes of leader on busy servers | The first run's p99 was 407 in the second after the loss, and 134 in the next |
| none given up at 100,000, and a p99 of 150 | The three above | 81 / 174 at best |
