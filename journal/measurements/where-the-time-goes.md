# Where the time goes

The main job is rush hour: 48 shards of seven, 30,000,000 wallets, and 60,000 fares a second from 50,000 gates. A fare goes by HTTPS to a gateway, on to its shard, and back as a receipt that the gate verifies.

**Packed on one machine, a fare takes 4.5 times the limit, and waits mostly for a processor.** With a third of the load, in four sites, it takes 1.5 times the limit.

## On one machine

`46ac63ea`, built with `--profile measure`, on 32 virtual EPYC cores without IFMA. Steal was under 0.03 cores. Every run passed the checker, and gave no fare up.

- **Packed** is the main job with round trips of 20 ms, but only 12,000 gates, since a process may open 20,000 files. It has 12 gateways of one thread, and no archive. These are seconds 5 to 20 of the better of two runs. The other had 141 and 322 where this has 140 and 307.
- **Deployed** has 16 shards, 1,600,000 wallets, 20,000 fares a second, [four sites](../../benchmarks/scorecard/four-sites.csv), 8,000 gates, four gateways and two archives. It is one run. The first site and its gateway are away from second 15 to 25. "Healthy" is seconds 5 to 15, and "lost" 15 to 30.

Times are in ms. A phase's cell has the typical fare / the slowest 1%. In brackets is how long after the tap the median fare had finished that phase: in half of the shards, in 90%, and in the last.

| | Packed | Deployed, healthy | Deployed, a site lost |
|---|---|---|---|
| **The wait: p50 / p99** | **140 / 278** | **51 / 69** | **64 / 158** |
| **The limit,** for the median site / the farthest | **31** | **33 / 34** | **40 / 50** |
| The gate's queue | 1.0 / 1.2 (0.8, 0.8, 0.8) | 0.7 / 0.7 (0.6, 0.7, 0.7) | 0.7 / 30 (0.7, 0.7, 0.7) |
| To the gateway | 9.8 / 46 (8.0, 8.6, 9.2) | 0.8 / 0.9 (1.3, 1.4, 1.4) | 1.7 / 89 (1.5, 1.6, 1.6) |
| In the gateway | 5.5 / 30 (12, 14, 14) | 0.9 / 1.6 (2.1, 2.1, 2.2) | 0.8 / 0.8 (2.3, 2.4, 2.4) |
| To the leader | 17 / 18 (30, 31, 33) | 9.2 / 34 (12, 13, 13) | 8.3 / 17 (12, 12, 13) |
| Awaiting a block | 29 / 38 (61, 63, 64) | 6.9 / 11 (19, 19, 20) | 6.8 / 6.5 (19, 19, 20) |
| Execute, propose | 2.6 / 3.3 (63, 65, 66) | 0.7 / 1.2 (19, 20, 20) | 0.7 / 0.9 (19, 20, 20) |
| To the last follower that is needed | 16 / 20 (80, 81, 83) | 14 / 14 (33, 33, 33) | 12 / 14 (32, 33, 33) |
| Its check | 2.5 / 3.0 (82, 84, 86) | 0.6 / 1.6 (33, 34, 34) | 0.7 / 1.0 (32, 33, 34) |
| Its sync | 10 / 15 (92, 94, 95) | 2.7 / 5.5 (36, 37, 37) | 2.9 / 4.0 (35, 36, 36) |
| Votes, to a validator | 14 / 17 (106, 108, 109) | 1.4 / 3.6 (37, 38, 38) | 13 / 15 (48, 49, 49) |
| The second round | 0 / 0 | 0.4 / 1.5 (38, 38, 39) | 3.0 / 4.9 (51, 52, 52) |
| Back, until the gateway reads | 22 / 68 (129, 133, 134) | 12 / 12 (50, 50, 50) | 11 / 12 (61, 62, 63) |
| The gateway's check | 9.4 / 47 (139, 144, 146) | 1.3 / 4.0 (51, 51, 51) | 1.3 / 2.7 (63, 63, 64) |
| To the gate | 0.5 / 0.6 (140, 144, 146) | 0.3 / 0.8 (51, 52, 52) | 1.2 / 32 (64, 65, 66) |
| The gate's check | 0.2 / 0.3 (140, 144, 147) | 0.1 / 0.2 (51, 52, 52) | 0.1 / 0.4 (64, 65, 66) |
| Their sum; the same fares' wait by the lab | 140.0 / 306.9; the same | 51.3 / 92.6; the same | 64.0 / 229.5; the same |
| The p99 of half of the shards, 90%, the last | 279, 299, 314 | 69, 72, 73 | 144, 222, 241 |
| Receipts: fast; made of direct ballots | 100%; 0% | 81%; 99% | 8%; 96% |
| Leaders' time, %: computing, sending, receiving, writing | 5.4, 1.6, 2.9, 0.3 | 9.0, 3.6, 4.9, 2.0 | 11, 4.7, 5.7, 2.4 |
| and on disk, in the run queue, asleep | 1.4, 37, 52 | 18, 23, 40 | 23, 22, 32 |
| Followers' time, likewise | 3.1, 0.2, 0.7, 0.3 | 5.8, 1.8, 2.5, 2.0 | 4.8, 1.7, 3.0, 1.7 |
| | 1.5, 21, 74 | 18, 15, 55 | 16, 12, 60 |
| Gateways' threads, %: running, in the run queue | 44, 52 | http 11, 15; pay 31, 20 | http 12, 13; pay 31, 16 |
| The machine, %: busy, stolen | 86, 0.0 | 77, 0.1 | 74, 0.1 |
| µs a fare: validators, gateways, gates | 298, 89, 70 | 772, 233, 119 over the whole run | |
| The floor's µs a fare, for validators | 280 with blocks 50 ms apart; 349 with 20 | | |
| Why the slowest 1% were slow | 97% lost most in a gateway whose thread was in the run queue | 53% lost most on the way to the leader. 15% turned to another leader: probably taps just before the cut | the fault: 88% lost most between the gate and a gateway, or in the gate's queue |

**The largest gaps.** Packed, a gateway's thread is never idle, and a fare visits it four times: that is 37 ms of the typical fare and 180 of the slowest. Blocks are 59 ms apart, and ballots go by the leader, which is a fourth trip. A sync takes 10 ms, of which the disk has about one.
Deployed, what is over the limit is the spacing of blocks (7 ms), the gateway (3), and the sync (2). With a site lost the validators add about 20 ms to the slowest fares, and the gates' turning to their spares 150.

## How it was counted

**The limit** has three parts, and no queue.

- Trips: to the leader, to the followers, and from them straight to the gateway. That is 30 ms packed. In four sites it is the sooner of seven votes and five commits, which `python3 -m where least` works out: 32 for the median gate and 33 at most, or 38 and 48 with the first site lost.
- One sync of 1 ms, or two for commits.
- Signatures, 0.44 ms by the floor's timings: the fare is verified twice and the proposal once (39 µs each), two ballots are signed (10), and the certificate is verified by the gateway and by the gate (150).

The floor is a program of 343 processes that only verify, hash, sync and vote, with no ledger, client or distance. On the same machine it took 14 / 25 ms (p50 / p99) on 21 cores with blocks 20 ms apart, and 32 / 58 on 17 cores with 50.
Gateways and gates take 9.5 cores more. So with its trips even the floor would need about 45 / 55 here, if it fitted at all.

**The probe** is [a patch and a script](../trials/where/), and no part of the product. One fare in 32 is followed by its signature, and so is every block that holds one. The script walks back from the receipt to the vote that it waited for.

    git apply journal/trials/where/probe.patch && cargo build --profile measure --workspace --bins
    PYTHONPATH=journal/trials python3 -m where play target/measure packed        # or deployed

- The typical fare is the mean of those between the 45th and 55th percentiles, and the slowest 1% is their mean. Means add up, as percentiles would not.
- The lab signs its fares beforehand. A gate's signature would add 0.01 to 0.02 ms here, and more on a gate's own processor. "The gate's queue" includes the lab's tick of 1 ms.
- On one machine a distance is a timer that starts with the sender's turn, so that turn's own work is hidden in the trip.
- Computing, sending, receiving and writing are the thread's processor time. "On disk" is the rest of a sync, less its time in the run queue, which is from `schedstat`. Asleep, a leader waits for its next block's turn or for votes, and a follower for the leader.
- **Checks.** The phases' sums equal the waits that the lab measured for the same fares. That shows only that both ends are right. No fare had a phase below −2 ms, which a wrong path would give. The sample's p50 / p99 of 140 / 278 is 140 / 282 for all fares. Eight of 43,740 fares could not be traced, all slow ones at the cut.
- **The probe's cost.** Deployed, validators took 772 µs a fare with it and 747 without, and the whole run's p50 / p99 was 55 / 118 and 55 / 115. Packed it is lost in the noise: both runs *without* it collapsed, to 1,175 / 2,906 and 644 / 1,638, where those with it had 147 / 407 and 142 / 310. Past 200 ms, 12,000 gates cannot carry the rate, and a queue stays. We do not know why only those two tipped over.

## The question for many machines

One machine is full at this rate with a quarter of the gates and no archive, so its table shows the run queue. **What are the phases at full size when processors are not short, with 50,000 gates, four sites and two archives? What does a site's loss and return add? And which phase gives way first as the rate rises to 100,000 and 200,000, or turns uneven?**

The smallest fleet for that: [seven servers of eight cores were at their limit](whole-path-on-many-machines.md) at this rate with a sixth as many validators, so 14. Eight load hosts hold 50,000 gates with their spares. Two run archives, and one checks. It grows only for the higher rates.
