# Seven servers in four sites

**The question.** Do the waits hold on real links and disks, with a site lost, and does a shard hold 21,000 fares a second?

**Why one machine cannot answer it.** There the distance is a timer in the lab's wrapper, so TCP never sees a round trip, a lost
packet or a cut: its windows and its retransmission timers play no part. All validators share one disk, and a killed process keeps its page cache.

**The smallest fleet that can.** Seven servers, since no shard may have two seats on one, in sites of 2, 2, 2 and 1. They have eight cores, and
hold 8 shards and governance. Two more machines play the gates and run the gateways, and more of those join only for the highest rate.

## The answer

All 18 runs passed the checker and its closing audit. **The promises hold, and a shard holds its rate. The waits miss their targets.** Waits are in ms.

| Target | Result | |
|---|---|---|
| healthy, p99 <= 55 | 90, 78, 159, 94 | **missed** |
| a site is lost: no fare over 300 | 466, 432, 286, 531 | **missed** in three runs of four |
| meanwhile p99 <= 75 | 55 to 205 in eight losses, with a median of 95 | **missed** in seven |
| p99 <= 75 from 3 s after a slow disk | 83, 86, 101 | **missed** |
| after 5% of packets begin to be lost | 72, 74, 60 | met |
| after a cap of 20 Mbit/s | 82, 80, 68 | **missed** in two |
| power cuts of a machine, a site and all servers: nothing final lost | nine cuts | met |
| 21,000 a second on one shard, p99 <= 100 | 71 with the mends below; 291, 107 and 73 before | met, in one run |
| the highest rate at p99 <= 200 | 192,000; 192,000; 144,000 a second. That is **27,400; 27,400; 20,600 for each server** | |

## The machines

Virtual machines of eight AMD EPYC cores with IFMA, and 32 GB. Sites are 20 ms apart, and machines within one about 2. TCP uses BBR and packets of up to 60,000 bytes,
through a tunnel that takes 1 to 2 of each server's cores. A direct write and its sync take 0.4 to 0.7 ms. Gates verify every receipt, and reach their own machine's gateway without TLS.

**Their hosts were busy.** While the nine machines used about 19 cores at rush hour's load, they waited for 8 to 12 more (steal), and one alone for up to 4.3.
Bare TCP between idle servers, 1 KB at a time, had round trips of 19 to 22 ms at the median, 24 to 31 at p99, and 30 to 36 at p99.9. One pair of the seven stood still for 1.2 s.
A fare needs three or four trips in a row, and the fast path the slowest of seven validators.

| Build | Code | Other differences |
|---|---|---|
| A | `4980a43c`, with [the new rates](../decisions/national-rates.md) | each gateway had one core, by our mistake |
| B | `17fa1a49` | four cores; `block_spacing_factor` was set by hand where a table says 2 |
| C | `7caae1d3`, with the three mends below | four cores; the factor is 2 |

None has the pacer that chains a full machine's rounds, which came later.

## Rush hour's load, and lost sites

10,000 fares a second, from 5,000,000 wallets. Site c has two servers, and is cut off from 40 to 60 s. Site b has two servers and half of the gates, and is cut off from 80 to 90 s;
its rows are of the other gates. Its own gave about 46,000 fares up as `busy`, and the closing resends got a receipt for each. Cells give p50 / p99 / the longest wait.

| | 1: A | 2: A | 3: A | 4: B, factor 2 |
|---|---|---|---|---|
| 2 to 38 s, healthy | 58 / 90 / 139 | 49 / 78 / 184 | 50 / 159 / 447 | 52 / 94 / 318 |
| 38 to 41, c is lost | 68 / 228 / 399 | 43 / 69 / 148 | 53 / 162 / 237 | 46 / 124 / 199 |
| 41 to 59 | 63 / 109 / 164 | 55 / 80 / 104 | 65 / 101 / 134 | 78 / 205 / 531 |
| 59 to 78, it is back | 57 / 91 / 135 | 52 / 83 / 108 | 45 / 79 / 109 | 47 / 87 / 109 |
| 78 to 81, b is lost | 55 / 265 / 466 | 61 / 231 / 432 | 45 / 117 / 286 | 41 / 56 / 156 |
| 81 to 89 | 63 / 88 / 103 | 71 / 113 / 157 | 58 / 81 / 97 | 42 / 55 / 73 |
| 89 to 110, it is back | 46 / 82 / 139 | 48 / 82 / 129 | 46 / 75 / 211 | 43 / 56 / 68 |
| view changes | 8 | 6 | 9 | 20 |
| credits, p99 | 299 | 291 | 334 | 334 |

A site's return, which [once took 2 s](separate-machines.md), no longer shows. The end of run 4 has a p99 of 55 with a site away, and its middle 205: the machines' spells outweigh the fault.
We replaced the second load machine before run 2, since its host withheld 2 to 3 cores for minutes. No server was replaced.

## One bad machine, and power cuts

The same load. Each fault hits another server for 15 s. Power is off for 5 s, and for 3 when it is everybody's.

| | 1: A | 2: A | 3: B, factor 2 |
|---|---|---|---|
| p99, healthy: before; at the end | 91; 71 | 82; 55 | 67; 65 |
| p99 from 3 s after its disk is held to 400 operations a second | 83 | 86 | 101 |
| after it begins to lose 5% of what it sends | 72 | 74 | 60 |
| after it is held to 20 Mbit/s, half of what it needs | 82 | 80 | 68 |
| the longest wait in those three | 199 | 215 | 223 |
| a power cut of one machine: p99; the longest wait | 83; 159 | 63; 164 | 65; 180 |
| of a site | 117; 175 | 65; 154 | 87; 170 |
| of all servers: fares given up as `busy`, and settled at the close | 41,939 | 45,743 | 49,715 |

These cuts keep direct writes, so they would not notice a missing sync of the log.

## One shard at 21,000 a second

| Build | Wallets; seconds | p50 / p99 / longest | View changes | |
|---|---|---|---|---|
| A | 6,250,000; 110 | 54 / 291 / 494 | 1 | one gateway's only core was starved by its host |
| A | 2,000,000; 40 | 54 / 107 / 146 | 0 | with CUBIC in place of BBR |
| B | 2,000,000; 55 | 42 / 73 / 351 | 1 | p99 was 51 to 59, but for 106 at 28 s and 290 at 53 s |
| C | 6,250,000; 110 | 43 / 71 / 269 | 1 | p99 was 230 and 180 from 10 to 20 s, and 50 to 83 in each later 5 s |

Every fare was paid. The busiest validator used half a core. In the last run the leader went silent at 14.7 s, as it and three others began their first snapshots within 40 blocks.
The second snapshots, a minute later, did not show. The first are [now staggered in time](large-shards.md#what-it-changed), which has not run here.

## The highest rate

Eight load machines, in all four sites, and 5,000,000 wallets. Each step lasts 6 s, which is too short for governance to move buckets. Cells give p99; "never" is over 1% given up.

| Fares a second | B, one-core gateways | B | B, factor 2, another disk | C | C | C |
|---|---|---|---|---|---|---|
| 100,000 | 167 | 100 | 134 | 124 | 72 | 70 |
| 120,000 | never | 123 | 134 | 117 | 81 | 90 |
| 144,000 | never | 124 | 149 | 150 | 98 | **143** |
| 168,000 | never | **154** | **125** | 154 | 140 | 514 |
| 192,000 | never | 371 | 670 | **195** | **137** | never |
| 216,000 | | | 1,075 | 635 | 424 | never |

**The servers' cores do not bind.** At 192,000 each had 4.2 to 4.7 of its eight busy, 2.9 of them with validators: 105 µs a fare. A leader used 0.58 of a core and sent 540 Mbit/s.
So this is the limit of eight shards on these hosts, and more shards may get more from a server. In the last run 93,957 fares were given up as `busy`, with no view change and no gateway at its limit; we did not find out why.

From 168,000 on, the reports of the last four runs give credits 4 to 7 s. No shard had over 30,251 entries unacknowledged, which is 1.5 s of them, so most of that is the lab's one observer falling behind.

## What it exposed

**All seven validators stopped in the same block.** One shard's leader went silent at 52.7 s, in the middle of its snapshot, and we blamed the snapshot.
Then two rising loads broke down at 38.7 and 31.3 s. Those are the moments at which a shard had taken 1,048,576, 524,288 and 524,288 fares: the index of remembered transfers (M3) doubled there.
We foretold 28 and 53 s for the next run, and so it was. We suppose that fresh memory is slow in these machines, since 32 MB took about 250 ms.
The index now grows by one chain at a time, in pages (`f11ed532`).

**An overloaded gateway with one core fell from 14,000 fares a second to 1,100,** and stayed there. We suspected the validators' allowance for resends, and then the cost of a refusal.
But each second's receipts were a multiple of 128, the payer's batch. It yielded after each, and on one core thousands of connections then went first, to be refused.
It now takes all that waited before it yields again. On four Xeon cores, once each, this paid 1,070 a second before, and 6,838 after:

    ridgeline-lab run --out run --shards 1 --wallets 500000 --rate 2000 --seconds 1 --then 24000:8 \
        --gateways 1 --gates 8000 --patience-ms 8000 --set shortest_block_interval_ms=20

**The pacer took the network's jitter for congestion,** and spaced blocks 20 ms apart on servers that were three quarters idle. [A fleet now gets a lower factor](../decisions/national-rates.md#pacing-on-a-fleet), which gains about 13 ms.

**Leaders pile up.** Each first start here cost a view change, and our script had spread only the first leaders, so four servers led everything in the first three runs. It now spreads every seat.
`deploy` still spreads only the first, and nothing hands a shard back after a fault. One server came to send 1.8 Gbit/s while another sent 0.09. That is not mended.

**`up` spun for ever** on a host without an access key, and ignored SIGTERM. The rehearsal on one machine showed it.

**BBR was not to blame.** Side by side with CUBIC, bare round trips differed by at most 0.6 ms at p99.

[The benchmarks](../../docs/benchmarks.md#on-separate-machines) have the commands. The faults came from the machines' host.
