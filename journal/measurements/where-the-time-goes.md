# Where the time goes

The main job is rush hour: 48 shards of seven, 30,000,000 wallets, and 60,000 fares a second from 50,000 gates. A fare goes by HTTPS to a gateway, on to its shard, and back as a receipt that the gate verifies.

**At full size the typical fare takes 67 to 72 ms, a little over twice the limit of 33. The p99 is 192 to 508, and is mostly steal.** A site's loss and return cost no fare, but the longest waits were 0.9 and 2.1 s.
Packed on one machine a fare takes 4.5 times the limit, and waits mostly for a processor. The worst case that we found is [many gateways](#many-gateways-fill-the-links).

## The table

Builds are `--profile measure`, with the probe. Every run passed the checker, and those in this table gave no fare up.

- **Full size** is `17486efb` on 14 servers, eight load hosts with a gateway each, and two archives. Each has eight virtual EPYC cores with IFMA, in [four sites](../../benchmarks/scorecard/four-sites.csv) 10 to 30 ms apart. Traffic goes through a tunnel, whose one thread took about 80% of a core on the servers that we looked at.
  "Healthy" is seconds 5 to 29 of run 1. "Lost" is 29 to 50: at 30 the first site's servers are cut off, and its gateways are stopped. The other run is run 4.
- **Packed** is `46ac63ea` on 32 virtual EPYC cores without IFMA. It is the main job with round trips of 20 ms, but only 12,000 gates, since a process may open 20,000 files. It has 12 gateways of one thread, and no archive. These are seconds 5 to 20.
- **Deployed** is one run on that machine, with 16 shards, 1,600,000 wallets, 20,000 fares a second, four sites, 8,000 gates, four gateways and two archives. The first site and its gateway are away from second 15 to 25. "Healthy" is 5 to 15, and "lost" 15 to 30.

Times are in ms. A phase's cell has the typical fare / the slowest 1%. In brackets is how long after the tap the median fare had finished that phase: in half of the shards, in 90%, and in the last.

| | Full size, healthy | Full size, a site lost | Packed | Deployed, healthy | Deployed, a site lost |
|---|---|---|---|---|---|
| **The wait: p50 / p99** | **72 / 508** | **81 / 252** | **140 / 278** | **51 / 69** | **64 / 158** |
| The same in another run | 67 / 192 | 84 / 285 | 141 / 283 |  |  |
| **The limit,** for the median site / the farthest | **33 / 34** | **40 / 50** | **31** | **33 / 34** | **40 / 50** |
| The gate's queue | 0.7 / 28 (0.6, 0.7, 0.8) | 0.7 / 1.3 (0.6, 0.6, 0.7) | 1.0 / 1.2 (0.8, 0.8, 0.8) | 0.7 / 0.7 (0.6, 0.7, 0.7) | 0.7 / 30 (0.7, 0.7, 0.7) |
| To the gateway | 1.0 / 77 (1.4, 1.5, 1.6) | 2.3 / 134 (1.7, 1.9, 2.0) | 9.8 / 46 (8.0, 8.6, 9.2) | 0.8 / 0.9 (1.3, 1.4, 1.4) | 1.7 / 89 (1.5, 1.6, 1.6) |
| In the gateway | 1.1 / 24 (2.2, 2.3, 2.5) | 1.2 / 8.6 (2.8, 3.2, 3.4) | 5.5 / 30 (12, 14, 14) | 0.9 / 1.6 (2.1, 2.1, 2.2) | 0.8 / 0.8 (2.3, 2.4, 2.4) |
| To the leader | 13 / 302 (16, 18, 19) | 12 / 31 (17, 18, 19) | 17 / 18 (30, 31, 33) | 9.2 / 34 (12, 13, 13) | 8.3 / 17 (12, 12, 13) |
| Awaiting a block | 4.9 / 5.6 (21, 26, 32) | 6.0 / 6.1 (22, 27, 28) | 29 / 38 (61, 63, 64) | 6.9 / 11 (19, 19, 20) | 6.8 / 6.5 (19, 19, 20) |
| Execute, propose | 0.7 / 1.2 (21, 28, 34) | 0.9 / 1.3 (23, 28, 30) | 2.6 / 3.3 (63, 65, 66) | 0.7 / 1.2 (19, 20, 20) | 0.7 / 0.9 (19, 20, 20) |
| To the last follower that is needed | 19 / 17 (39, 48, 53) | 16 / 15 (39, 44, 47) | 16 / 20 (80, 81, 83) | 14 / 14 (33, 33, 33) | 12 / 14 (32, 33, 33) |
| Its check | 1.1 / 1.7 (40, 48, 54) | 1.0 / 6.0 (40, 45, 48) | 2.5 / 3.0 (82, 84, 86) | 0.6 / 1.6 (33, 34, 34) | 0.7 / 1.0 (32, 33, 34) |
| Its sync | 4.5 / 4.2 (45, 53, 60) | 2.8 / 11 (43, 48, 50) | 10 / 15 (92, 94, 95) | 2.7 / 5.5 (36, 37, 37) | 2.9 / 4.0 (35, 36, 36) |
| Votes, to a validator | 8.1 / 15 (54, 63, 76) | 17 / 17 (59, 65, 68) | 14 / 17 (106, 108, 109) | 1.4 / 3.6 (37, 38, 38) | 13 / 15 (48, 49, 49) |
| The second round | 1.2 / 5.0 (55, 66, 77) | 3.5 / 20 (63, 70, 73) | 0 / 0 | 0.4 / 1.5 (38, 38, 39) | 3.0 / 4.9 (51, 52, 52) |
| Back, until the gateway reads | 14 / 141 (68, 81, 89) | 13 / 23 (75, 83, 86) | 22 / 68 (129, 133, 134) | 12 / 12 (50, 50, 50) | 11 / 12 (61, 62, 63) |
| The gateway's check | 2.1 / 31 (71, 83, 92) | 2.5 / 13 (77, 86, 90) | 9.4 / 47 (139, 144, 146) | 1.3 / 4.0 (51, 51, 51) | 1.3 / 2.7 (63, 63, 64) |
| To the gate | 0.4 / 133 (71, 84, 93) | 1.6 / 10 (80, 87, 93) | 0.5 / 0.6 (140, 144, 146) | 0.3 / 0.8 (51, 52, 52) | 1.2 / 32 (64, 65, 66) |
| The gate's check | 0.1 / 3.5 (71, 84, 94) | 0.2 / 0.5 (80, 87, 93) | 0.2 / 0.3 (140, 144, 147) | 0.1 / 0.2 (51, 52, 52) | 0.1 / 0.4 (64, 65, 66) |
| Their sum; the same fares' wait by the lab | 71.1 / 788.0; the same | 80.4 / 298.1; the same | 140.0 / 306.9; the same | 51.3 / 92.6; the same | 64.0 / 229.5; the same |
| The p99 of half of the shards, 90%, the last | 509, 846, 1,181 | 244, 303, 318 | 279, 299, 314 | 69, 72, 73 | 144, 222, 241 |
| Receipts: fast; made of direct ballots | 65%; 77% | 3%; 91% | 100%; 0% | 81%; 99% | 8%; 96% |
| **Share of the time, %** |  |  |  |  |  |
| Leaders: computing, sending, receiving, writing | 9.5, 2.9, 3.9, 2.6 | 8.7, 2.8, 3.3, 2.4 | 5.4, 1.6, 2.9, 0.3 | 9.0, 3.6, 4.9, 2.0 | 11, 4.7, 5.7, 2.4 |
| Leaders: on disk, in the run queue, asleep | 13, 28, 40 | 10, 27, 46 | 1.4, 37, 52 | 18, 23, 40 | 23, 22, 32 |
| Followers: computing, sending, receiving, writing | 5.0, 1.4, 3.0, 2.6 | 3.9, 1.1, 2.1, 2.0 | 3.1, 0.2, 0.7, 0.3 | 5.8, 1.8, 2.5, 2.0 | 4.8, 1.7, 3.0, 1.7 |
| Followers: on disk, in the run queue, asleep | 15, 25, 48 | 8.7, 17, 65 | 1.5, 21, 74 | 18, 15, 55 | 16, 12, 60 |
| Gateways' threads: running, in the run queue | http 15, 19; pay 42, 18 | http 13, 15; pay 34, 14 | 44, 52 | http 11, 15; pay 31, 20 | http 12, 13; pay 31, 16 |
| Servers' cores that were busy: half of them, 90%, the most | 62, 70, 74 | 63, 75, 76 | 86 | 77 | 74 |
| Servers' cores that were stolen, likewise | 9.6, 33, 44 | 3.4, 11, 12 | 0.0 | 0.1 | 0.1 |
| Load hosts' cores that were stolen, likewise | 13, 37, 37 | 12, 29, 29 |  |  |  |
| **Other figures** |  |  |  |  |  |
| Syncs: p50 / p99, over the run | under 2.5 / 25 | under 2.5 / 10 | 5 / 33 | 2 / 7 | 2 / 7 |
| Blocks, ms apart; the least window | 10; 1,024 | 11; 1,024 | 59; 1,024 | 15; 1,024 | 15; 1,024 |
| µs a fare: validators, gateways, gates | 770, about 200, 142 | 610, about 165, 142 | 298, 89, 70 | 772, 233, 119, over the run |  |
| The floor's µs a fare, for validators | not run there |  | 280 with blocks 50 ms apart; 349 with 20 |  |  |
| **Why the slowest 1% were slow** | a slower machine: all came through one load host in four seconds, and it lost 37% of its cores to steal | the fault: 64% lost most on the way to a gateway, as gates turned to their spares, and 19% turned to a new leader | 97% lost most in a gateway whose thread was in the run queue | 53% lost most on the way to the leader. 15% turned to another leader: probably taps just before the cut | the fault: 88% lost most between the gate and a gateway, or in the gate's queue |

Shards finish close together: at full size the last one's median fare ends 10 ms after the 90%. The long tail is in time, and on single hosts. In run 4, 73% of the healthy stretch's slowest fares lost most on a host under steal.

Packed, a gateway's thread is never idle, and a fare visits it four times: that is 37 ms of the typical fare and 180 of the slowest. Ballots go by the leader, which is a fourth trip. A sync takes 10 ms, of which the disk has about one.

## How it was counted

**The limit** has three parts, and no queue.

- Trips: to the leader, to the followers, and from them straight to the gateway. That is 30 ms packed. In four sites it is the sooner of seven votes and five commits, which `python3 -m where least` works out: 32 for the median gate and 33 at most, or 38 and 48 with the first site lost.
- One sync of 1 ms, or two for commits.
- Signatures, 0.44 ms by the floor's timings: the fare is verified twice and the proposal once (39 µs each), two ballots are signed (10), and the certificate is verified by the gateway and by the gate (150).

The floor is a program of 343 processes that only verify, hash, sync and vote, with no ledger, client or distance. On the same machine it took 14 / 25 ms (p50 / p99) on 21 cores with blocks 20 ms apart, and 32 / 58 on 17 cores with 50.
Gateways and gates take 9.5 cores more. So with its trips even the floor would need about 45 / 55 here, if it fitted at all.

**The probe** is [a patch and a script](../trials/where/), and no part of the product. One fare in 32 is followed by its signature, or one in 128 to 256 on the fleet, and so is every block that holds one. The script walks back from the receipt to the vote that it waited for.

    git apply journal/trials/where/probe.patch && cargo build --profile measure --workspace --bins
    PYTHONPATH=journal/trials python3 -m where play target/measure packed        # or deployed

On a fleet, give [`fleet play`](../../docs/benchmarks.md#on-separate-machines) the variable `RIDGELINE_PROBE`, and then use `where pack`, `where show` and `where views`. Runs 1 and 4 were `prepare --shards 48 --gates 6250` and `play 1250:110 --start-in 55`, or `1250:80`.

- The typical fare is the mean of those between the 45th and 55th percentiles, and the slowest 1% is their mean. Means add up, as percentiles would not.
- The lab signs its fares beforehand. A gate's signature would add 0.01 to 0.02 ms here, and more on a gate's own processor. "The gate's queue" includes the lab's tick of 1 ms.
- On one machine a distance is a timer that starts with the sender's turn, so that turn's own work is hidden in the trip.
- "Back" ends when the gateway begins the turn that reads the receipt, so a turn that is held up counts as its check.
- The fleet's clocks were up to 24 ms apart. Each pair's offset is taken from its quickest trips both ways. Pairs then disagreed by 0.1 to 0.2 ms at the median, and up to 0.7 under overload. That fails if a link is never idle: by 19 ms in run 5, and 4 in run 6 at 200,000, so their single trips are not given.
- A slow fare is put down to the phase in which it lost most. That is "steal" if the phase's host then lost a tenth of its cores more than the median host did.
- Computing, sending, receiving and writing are the thread's processor time. "On disk" is the rest of a sync, less its time in the run queue, which is from `schedstat`. Asleep, a leader waits for its next block's turn or for votes, and a follower for the leader.
- **Checks.** The phases' sums equal the waits that the lab measured for the same fares. That shows only that both ends are right. A wrong path would give phases below −2 ms: on one machine no fare had one, and at full size 0.1%. The samples' p50 / p99 were 140 / 278 and 71 / 531, where all fares had 140 / 282 and 72 / 508. All 49,197 fares of run 1's stretches were traced, and on one machine all but eight slow ones at the cut.
- **The probe's cost.** Deployed, validators took 772 µs a fare with it and 747 without, and the whole run's p50 / p99 was 55 / 118 and 55 / 115. Packed it is lost in the noise: both runs *without* it collapsed, to 1,175 / 2,906 and 644 / 1,638, where those with it had 147 / 407 and 142 / 310. Past 200 ms, 12,000 gates cannot carry the rate, and a queue stays. We do not know why only those two tipped over. The fleet never ran without the probe.

## The question for many machines

One machine is full at this rate with a quarter of the gates and no archive, so its table shows the run queue. **What are the phases at full size when processors are not short, with 50,000 gates, four sites and two archives? What does a site's loss and return add? And which phase gives way first as the rate rises to 100,000 and 200,000, or turns uneven?**

The smallest fleet for that: [seven servers of eight cores were at their limit](whole-path-on-many-machines.md) at this rate with a sixth as many validators, so 14. Eight load hosts hold 50,000 gates with their spares. Two run archives, and one checks. It grows only for the higher rates.

## Pushed until it breaks

All are `17486efb`, with 48 shards and 30,000,000 wallets on the same 14 servers. From run 5 on there were 28 load hosts, with 200,200 gates. The checker passed all seven runs, with 52,800,000 fares. They took 154 core-hours.
"Never" is over 1% given up. Steal is the servers' stolen cores of 112, with the most of one in brackets.

| Run | Gateways | Fares a second | p50 / p99 / longest | Given up | Steal | What gave way |
|---|---|---|---|---|---|---|
| 1 | 8 | 60,000, healthy | 72 / 508 / 2,004 | 0 | 13 (3.6) | one load host |
| 1 | 8 | a site is lost | 81 / 252 / 690 | 0 | 5 (0.9) | |
| 1 | 8 | the 20 s after its return | 74 / 263 / 2,062 | 0 | 13 (3.2) | [a leader that was far behind](#a-sites-return) |
| 1 | 8 | the 40 s after those | 63 / 281 / 1,207 | 0 | 11 (2.3) | another load host |
| 4 | 8 | 60,000, healthy | 67 / 192 / 401 | 0 | 15 (2.2) | |
| 4 | 8 | a site is lost | 84 / 285 / 909 | 0 | 6 (1.6) | |
| 4 | 8 | the 30 s after its return | 70 / 214 / 566 | 0 | 9 (1.5) | |
| 3 | 8 | an uneven day, with a peak of 100,000 | 69 / 265 / 2,181 | 0 | 10 (1.7) | the lab's gates, behind one payer |
| 2 | 8 | 100,000 | 79 / 288 / 704 | 0 | 13 (2.3) | |
| 2 | 8 | 150,000 | 94 / 509 | 0.17% | 11 (2.7) | the gateways: their threads wait 39 to 47% of the time |
| 2 | 8 | 200,000 | 165 / 5,396 | 0.48% | 6 (1.3) | the gateways: 73 ms of the typical fare. All that were given up were one host's |
| 5 | 28 | 100,000 | 252 / never | 1.4% | 16 (3.0) | **the servers' links** |
| 5 | 28 | 200,000 | 438 / never | 2.8% | 11 (2.1) | the same |
| 6 | 28 | 100,000, blocks 30 ms apart | 70 / 219 / 1,227 | 0 | 11 (2.1) | |
| 6 | 28 | 200,000, likewise | 104 / never | 1.6% | 14 (2.9) | one load host, which lost six of its eight cores, had three quarters of those |
| 7 | 28 | 100,000, likewise, healthy | 95 / 528 / 2,435 | 0 | 25 (4.1) | |
| 7 | 28 | a site is lost | 100 / 429 | 490 fares | 15 (2.2) | |
| 7 | 28 | the 20 s after its return | 87 / 204 | 1,709 fares | 12 (3.3) | leaders on two starved servers |
| 7 | 28 | 300,000, likewise | 131 / never | 1.8% | 8 (1.5) | the leaders: the slowest 1% were refused or turned to another, and awaited a block for 0.9 s |

So the targets for a nation are missed: 100 ms at 100,000, 200 ms at 200,000, and no wait over 500 ms with a site lost. That no fare is given up with a site lost holds at 60,000, and not at 100,000.
**Ten minutes were not run,** since a host's 24 GB holds neither their record nor their archive. No network had standbys: the policy would use one only after ten minutes.

The archives' records and indexes stayed within 1.7 s up to 100,000 a second, but for run 5. The indexes were 5 s behind after 20 s at 150,000, and 5 to 12 s at 200,000 and more.
Run 4 had one archive, and another run never began, both by our mistakes.

In the uneven day, 30 to 80% of the fares go to one merchant for seconds at a time, and one account pays out 2,000 a second. The only bad spell was on one load host and mostly one shard, as such a payout is. Those fares awaited a block for 136 ms, where that shard's others took 7.
The lab sends all of one payer's fares through one thread's gates, so riders of that thread then queued for a second.

### Many gateways fill the links

A validator sends its ballot straight to each gateway that has a fare in the block. `Pacer::max_subscribers` allows any number of them while blocks are closer than a round trip and the leader meets no run queue.
With 28 gateways that is up to 196 packets a block. The tunnel's thread fills first, which the pacer does not see. Runs 5 and 6 have the same hosts and fares, and differ only by `shortest_block_interval_ms = 30`, which lowers that limit to six.

| At 100,000 a second | Run 5: as shipped | Run 6 |
|---|---|---|
| p50 / p99 | 252 / never | 70 / 219 |
| Receipts made of direct ballots | 89% | 3% |
| Blocks, ms apart | 26 | 31 |
| Packets a ms: all servers; the busiest | 1,428; 126 | 434; 39 |
| From the proposal to the follower, and its vote back | 147 ms | 27 |
| Validators' cores; µs a fare | 43; 430 | 26; 256 |
| The least window | 128 | 1,024 |

That is one run of each, and this tunnel carries far fewer packets than a network card. But the rule has no bound of its own, and [sizing](../../docs/sizing.md#a-million-gates) advises 36 gateways for a million gates. Ballots have since been given [a budget](../decisions/a-budget-of-ballots.md).
The setting is not enough at higher rates: 32% of receipts were direct again at 200,000, and 41% at 300,000.

### A site's return

Earlier runs had [136 to 270 changes of view](whole-path-on-many-machines.md#what-binds) after it. Within 10 s these had 8, 0 and 7. The loss itself took one change in each shard that the site led, all within about half a second.

- **Run 1.** 1.3 s after the return, a server lost 3.8 cores to steal, and four of its leaders were given up. In each of those shards the next seat had just returned. One that we traced was 1,800 blocks behind. It took the lead, took fares in, and made no block.
  Its followers first suspected it after 1.15 s. `28910f59` has them pass over such a leader, and has not run on a fleet.
- **Run 7.** Catching up about doubled what most other servers sent. All seven leaders that were changed were on the two servers that were losing two to three cores to steal.

A fleet whose servers start a second or two apart also changes its leaders as it starts, and hands all of them back 45 s later. That is about 250 changes of view within a few seconds. In run 4 it fell under load, where those five seconds had a p99 of 312.

## What stands in the way of twice the limit

Twice the limit is 66 ms for the typical fare, and 68 for the slowest site. At full size the typical fare is about there: 63 to 72 in the healthy stretches. The p99 is three to seven times that.

| | What | The measurement |
|---|---|---|
| 1 | **Steal, for the p99.** Nothing routes round a gateway or a leader that is slow, until it is silent for long enough | Fares on whose path no host lost a tenth of its cores had 56 to 60 / 94 to 108. They were 10 to 26% of all. On one machine without steal, `deployed` has 51 / 69, which is at the aim |
| 2 | **Packets and wake-ups.** Blocks are 10 ms apart, with 17 fares each, so a validator costs 770 µs a fare, and is in the run queue for a quarter of its time | The three trips take 46 ms, where the network takes 32. With blocks 30 ms apart they take 34, the run queue falls to 3 to 6%, and a fare costs 256 µs at 100,000 a second. But it awaits a block for 14 ms and not 5, and its votes take a fourth trip, so the median stays at 70 |
| 3 | **The fourth trip.** Half of the receipts go by the leader, or need a second round | Fast, direct receipts had a median of 56 to 65, and fast ones by the leader 71 to 91. Sending more of them directly [fills the links](#many-gateways-fill-the-links) |
| 4 | **With a site lost, the gate's 150 ms** before it asks its spare | The slowest 1% lost 134 to 186 ms on the way to a gateway. The typical fare, at 81 to 84, is at twice its limit of 40 |
| 5 | **Packed, the processors** | Even the floor, with gateways and gates, needs 26 to 30 of the 28 cores that this machine gives |

Syncs and signatures do not stand in the way. At full size the sync, the leader's execution and the follower's check are 6 ms together.
