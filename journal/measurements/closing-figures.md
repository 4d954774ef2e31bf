# Closing figures

**Deployed, the p99 with a site cut off is 86 ms where `054f3004` has 678, but the target is 75.** Healthy it is 72, and meets its 75. The validators spend 1.7 times the CPU on a fare there.
Beside busy loops, up to 4,546 fares of a run ended unknown. Packed rush hour through gateways has a p99 of 674 to 1,776, against 100.

## Method

"Now" is `2a6f79f4`, which was rebased as `28910f59`. Later commits change only the `ridgeline` command's help and `give-back`, and how an archive syncs its Parquet files.
"Old" is `86fa36b7`, which is `054f3004` with a newer lab. Both are plain release builds, not guided.

There were two fresh virtual machines, on 2027-01-10: one for deployed and roomy, and one for the rest. Each had 32 AMD EPYC cores (family 25, model 1) **without IFMA**, and 128 GiB, on a host with other tenants.
Old and now took turns, for three rounds with seeds 71, 72 and 73. Both were played by the newer checkout's [script](../trials/closing_figures.py) and scorecard.

    cargo build --release --locked
    ulimit -n 20000
    play() { python3 journal/trials/closing_figures.py target/release "$@" --seed 71; }
    play --setup deployed --case healthy --case site-cut-off --case site-lost --case site-cut-off-in-noise
    play --setup roomy --headline
    play --setup packed --row gateways-p99 --row gateways-cpu --row cpu
    play --setup packed --row gateways-killed
    target/release/ridgeline-lab run --out target/one --shards 1 --wallets 100000 --seconds 6 --seed 71

The two yardsticks are not in this repository. `floor` does only the unavoidable work of 48 shards, and `comet-peer` is a payments app on seven CometBFT validators. They ran once in each round.

    floor shards --shards 48 --rate 60000 --block-ms 30 --pattern collector --path fast --verifier dalek
    comet-peer -secs 6

Every run is below, in the order of its seeds. None was repeated, and every run of the lab passed the checker. Times are in ms.
Steal is the cores that the host withheld in the run's worst sample. Syncs is the p99 of the validators' syncs, which the old lab does not time. CPU is µs a fare.

## Targets, by the worst run

| Set-up | Figure | Each run | Target | |
|---|---|---|---|---|
| deployed | healthy, p99 | 69, 73, 72 | 75 | met |
| | healthy, fares unpaid | 0, 0, 0 | 0 | met |
| | site cut off, p99 | 86, 86, 86 | 75 | **missed** |
| | site cut off, longest | 218, 226, 234 | 200 | **missed** |
| | the same in noise, p99 | 2,413; 2,592; 1,328 | 120 | **missed** |
| | the same in noise, longest | never, in each | 400 | **missed** |
| | site and its gateway lost, longest | 353, 316, 302 | 500 | met |
| | archived, p99 | 422, 418, 420 | 1,000 | met |
| | searchable, p99 | 474, 483, 463 | 2,000 | met |
| roomy | healthy, p99 | 42, 41, 41 | 45 | met |
| | followers silent, p99 | 55, 55, 57 | 58 | met |
| | followers flapping, p99 | 59, 56, 60 | 58 | **missed** |
| | reads with two silent, p99 | 108, 102, 105 | 150 | met |
| | leader killed, longest | 115, 118, 114 | 110 | **missed** |
| | leader paused, longest | 147, 144, 150 | 170 | met |
| | leader cut off, longest | 147, 152, 145 | 170 | met |
| | leader and successor paused, longest | 207, 199, 205 | 220 | met |
| | from a second after a leader's fault, p99 | 54, 54, 54 | 58 | met |
| | credits, p99 | 195, 197, 193 | 300 | met |
| | credits with a leader lost, p99 | 578, 572, 872 | 1,000 | met |
| | fares unpaid, in all three cases | 0, 0, 0 | 0 | met |
| packed | through gateways, p99 | 1,776; 780; 674 | 100 | **missed** |
| | through gateways, longest | 2,887; 1,283; 1,004 | 500 | **missed** |
| | two of each shard killed, p99 | 438, in one run | 100 | **missed** |
| | the same, longest | 866, in one run | 500 | **missed** |
| | gateways' CPU | 87, 84, 85 | 43 | **missed** |
| | validators' CPU, blocks 30 ms apart | 379, 366, 359 | 236: half of `6ab2237`'s in `baseline.json` | **missed** |
| | the same, in times that round's floor | 1.10, 1.12, 1.02 | 1.4 | met |

## Deployed

16 shards take 20,000 fares a second in four sites, from 8,000 gates on HTTPS, with two archives. A healthy run lasts 15 s, and the others 30 s, with the fault in 10 of them.

| Case | Build | p50 | p99 | Longest | Unknown | Changes of view | CPU: validators | CPU: gateways | Steal | Syncs |
|---|---|---|---|---|---|---|---|---|---|---|
| healthy | old | 92, 97, 96 | 397, 399, 400 | 575, 577, 648 | 0, 0, 0 | 3, 4, 5 | 419, 404, 410 | 228, 228, 227 | 0.1, 0.2, 0.1 | |
| | now | 51, 52, 52 | 69, 73, 72 | 106, 111, 112 | 0, 0, 0 | 0, 0, 0 | 733, 696, 689 | 241, 244, 248 | 0.1, 1.9, 1.6 | 6.8, 7.8, 8.2 |
| site cut off | old | 90, 86, 89 | 686, 451, 678 | 1,007; 919; 1,207 | 0, 0, 0 | 17, 17, 19 | 422, 416, 425 | 218, 209, 224 | 0.1, 0.1, 0.6 | |
| | now | 53, 53, 53 | 86, 86, 86 | 218, 226, 234 | 0, 0, 0 | 17, 17, 17 | 704, 711, 711 | 243, 245, 243 | 1.1, 0.4, 0.6 | 7.8, 7.6, 7.6 |
| site lost | old | 95, 204, 104 | 872; 1,349; 846 | 1,453; 2,132; 1,488 | 0, 0, 0 | 17, 18, 18 | 424, 374, 418 | 220, 267, 226 | 0.7, 5.7, 0.5 | |
| | now | 54, 53, 52 | 117, 113, 113 | 353, 316, 302 | 0, 0, 0 | 19, 17, 17 | 695, 726, 720 | 233, 231, 230 | 1.1, 0.1, 0.0 | 7.8, 6.9, 7.3 |
| cut off, in noise | now | 681, 608, 338 | 2,413; 2,592; 1,328 | never | 3,338; 4,546; 2,166 | 26, 18, 26 | 265, 270, 261 | 95, 98, 95 | 0.2, 0.4, 0.3 | 60, 58, 52 |

The noise is two busy loops for each core. Its unknown fares are 0.4% to 0.8% of about 600,000. The old archives' p99 was 14,211; 16,422 and 15,206, both for archived and for searchable.

| Medians | Old | Now | Ratio |
|---|---|---|---|
| healthy, p50 | 96 | 52 | 1.8 times as quick |
| healthy, p99 | 399 | 72 | 5.5 times as quick |
| site cut off, p99 | 678 | 86 | 7.9 times as quick |
| site cut off, longest | 1,007 | 226 | 4.5 times as quick |
| site lost, p99 | 872 | 113 | 7.7 times as quick |
| site lost, longest | 1,488 | 316 | 4.7 times as quick |
| archived, p99 | 15,206 | 420 | 36 times as quick |
| searchable, p99 | 15,206 | 474 | 32 times as quick |
| healthy, validators' CPU | 410 | 696 | **1.70 times as costly** |
| healthy, gateways' CPU | 228 | 244 | **1.07 times as costly** |

Each build ran with its own lab, so the waits compare the lab's gates too. Both chose their own spacing of blocks. [Earlier runs](the-whole-path-together.md#the-figures) traced the higher CPU to blocks that are closer together; these did not record the spacing.

## Roomy

Four shards, no gateways, and round trips of 20 ms. Steal was 0.0 and no fare was unknown in any run. These are whole runs; the targets above are of their phases.

| Case | p50 | p99 | Longest | Changes of view | CPU: validators | Syncs |
|---|---|---|---|---|---|---|
| healthy | 38, 37, 37 | 42, 41, 41 | 48, 46, 47 | 0, 0, 0 | 819, 763, 768 | 1.9, 1.8, 1.8 |
| silent | 41, 41, 41 | 55, 54, 56 | 72, 69, 70 | 0, 0, 0 | 987; 946; 1,004 | 2.0, 1.9, 2.4 |
| leaders | 44, 45, 43 | 102, 97, 96 | 207, 199, 205 | 25, 25, 25 | 1,016; 1,001; 1,048 | 2.1, 2.0, 2.0 |

## Packed

48 shards take 60,000 fares a second, with 30 million wallets and round trips of 20 ms. No fare was unknown. This host withheld more than the first.

| Case | p50 | p99 | Longest | Changes of view | CPU: validators | CPU: gateways | Steal | Syncs |
|---|---|---|---|---|---|---|---|---|
| through 12 gateways | 626, 281, 187 | 1,776; 780; 674 | 2,887; 1,283; 1,004 | 8, 1, 1 | 311, 294, 294 | 87, 84, 85 | 3.4, 2.2, 1.6 | 55, 43, 42 |
| the same, two killed (seed 71) | 135 | 438 | 866 | 46 | 298 | 89 | 0.0 | 23 |
| no gateways, blocks 30 ms apart | 61, 72, 76 | 92, 122, 207 | 135, 282, 380 | 0, 0, 0 | 379, 366, 359 | | 0.4, 2.6, 3.9 | 16, 21, 36 |
| the floor, blocks 30 ms apart | 23, 20, 22 | 41, 36, 39 | | | 343, 327, 352 | | not recorded | |

The run without steal still has 438, so steal is not all that misses the target.

**The validators' median CPU is 1.07 times the floor's.** The floor has no delay on its links, no clients and no ledger, so its waits do not compare.
Without IFMA its quickest verifier is ed25519-dalek's batch, and Ridgeline has its own, so this floor is no strict lower bound.

## One shard without delay

1,250 fares a second, for 6 s. Ridgeline's runs had no steal, unknown fare or change of view. The lab does not time syncs in such a run. The peer lost no transfer; its steal was not recorded.

| | CometBFT | Now | Ratio of medians |
|---|---|---|---|
| p50 | 30.7, 31.9, 31.0 | 5.7, 5.4, 5.5 | 5.6 |
| p99 | 43.8, 45.6, 45.7 | 8.3, 8.0, 8.2 | 5.6 |
| longest | 48, 54, 52 | 11, 10, 13 | 4.7 |
| validators' CPU | 6,845; 6,857; 6,823 | 1,234; 1,159; 1,186 | 5.8 |

The peer is tuned for short waits, which costs CPU. It has no Merkle state and no receipt: its wait ends when three validators report the commit.

## Not played

- **`054f3004` packed, roomy or in noise,** so those have no ratio to it. Its packed p99 on like machines is in [the earlier runs](the-whole-path-together.md#the-figures), and overlaps today's. No gain is shown there.
- The second and third runs with two killed. Time ran out.
- A processor with IFMA, a guided build, and any run longer than 30 s.
- The highest rate of one shard, for either system, so the target of three times CometBFT's rate is not judged.
- All other rows of the scorecard.
