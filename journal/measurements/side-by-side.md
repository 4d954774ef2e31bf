# `9f4af7d` beside `6ab2237`

[The tables at the end](#method) list each run's figures and the commands. First comes the rest of every run, and what may mislead in them.
The builds took turns, the older first. Each turn played packed rush hour, then 24 shards at a fixed spacing, then the roomy headline.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| seconds that the processors waited for the host, over the whole turn | 613 | 188 | 56 | 82 | 100 | 3 |
| packed: p50 | 2,976 | 402 | 721 | 260 | 894 | 122 |
| p99 | never | never | never | 1,459 | never | 381 |
| p99.9; longest | never | never | never | never | never | 526; 826 |
| without a receipt | 390,299 | 35,149 | 111,023 | 6,601 | 170,177 | 0 |
| fixed spacing: p50 | 125 | 67 | 70 | 57 | 97 | 55 |
| p99.9; longest | 369; 445 | 128; 155 | 127; 154 | 89; 119 | 215; 249 | 81; 108 |
| busy cores | 24.2 | 23.1 | 20.5 | 19.8 | 24.2 | 15.1 |
| µs a fare | 630 | 531 | 642 | 534 | 681 | 459 |
| roomy and healthy: p99.9; longest | 64; 70 | 49; 55 | 122; 133 | 49; 52 | 60; 65 | 45; 49 |
| busy cores | 5.2 | 4.8 | 4.9 | 5.0 | 4.9 | 4.5 |
| µs a fare | 993 | 905 | 936 | 918 | 936 | 849 |

- **The host favoured the new build,** in the first pair and the third. The second pair is the fairest: 0.83 of the CPU at a fixed spacing, and 6,601 fares without a receipt against 111,023.
  The old build lost only 20,124 [on another day](scorecard.md).
- **The aim was half the CPU, and the gain is about a sixth.** Trials on a Xeon with IFMA had reached 0.60, but not all of them were kept, and this machine has no IFMA.
- **Packed, the new build changed views 96 to 98 times,** about twice a shard, even in the run that paid every fare. So load alone still deposes leaders.
- **The roomy waits hardly depend on the host,** since round trips and timers decide them. Most miss their targets by 2 to 17%; a killed leader misses by up to 36%.
- **Not played:** faults when packed, gateways when packed, overload, uneven load, moves, late or throttled followers, slow disks, ten of the lies, other round trips, and any run of minutes.

## Method

These are ordinary release builds of `9f4af7d` and `6ab2237`, run in turn on 2027-01-08, with seeds 1, 2 and 3. Every run is given, in order.
The machine was a virtual AMD EPYC with 32 cores and AVX2, without AVX-512 IFMA. It ran nothing else, but its host did, and
[the last run of `9f4af7d` was disturbed least](side-by-side.md). **No quiet machine with IFMA has run this code.**

Signatures, TLS and syncs are on, and round trips between all processes take 20 ms. Waits are in ms, from the scheduled tap to the verified receipt.
"Never" means that more than that share of fares got no receipt in time. The gates run on the same machine, and verify each certificate once.
Every run of the lab passed [the checker](../../docs/testing.md#the-checker). Runs last 8 to 40 s, so they say nothing of memory or snapshots over minutes.

## With processors to spare

Four shards, each with rush hour's 1,250 fares a second and 625,000 wallets, keep five cores busy. This stands for a fleet. Each fault hits every shard at once.
No fare went without a receipt.

    make scorecard SCORECARD="--headline --setup roomy --runs 3"

| | `6ab2237` | Now | Target |
|---|---|---|---|
| healthy, p50 | 51, 50, 49 | 38, 39, 38 | |
| **healthy, p99** | 61, 68, 57 | **45.2, 46.0, 42.4** | 45: **missed** just |
| one or two followers silent, and as they return, p99 | 89, 97, 85 | 63, 61, 62 | 58: **missed** |
| two followers flap, p99 | 88, 89, 83 | 66, 67, 64 | 58: **missed** |
| leader killed, longest wait | 170, 178, 161 | 150, 129, 135 | 110: **missed** |
| leader paused, longest wait | 473, 470, 477 | 192, 191, 198 | 170: **missed** |
| leader cut off, longest wait | 480, 464, 461 | 183, 181, 183 | 170: **missed** |
| leader and successor paused, longest wait | 819, 808, 795 | 239, 235, 236 | 220: **missed** |
| p99 from a second after each of those four | 90, 112, 87 | 60, 60, 60 | 58: **missed** |
| reads with two silent, p99 | 138, 136, 121 | 105, 108, 106 | 150: met |
| credits, p99 | 192, 196, 188 | 193, 194, 193 | 300: met |
| credits with the leader lost, p99 of the worst quarter second | 1,394; 1,311; 1,294 | 981; 1,210; 1,333 | 1,000: **missed** |

These have one run each, with seed 1. Those of the older code are [from another day](scorecard.md). No fare went without a receipt, except that in the lies' runs those were counted only during the lie.

| `--case` | | Before | Now | Target |
|---|---|---|---|---|
| `day` | p99 of a realistic day, with its faults | 110 | 58 | 100: met |
| `restarts` | until it votes: intact; rebooted; empty | 602; 755; 1,449 | 598; 737; 1,432 | 1,000; 1,000; 2,000: met |
| | p99 meanwhile | 87 | 69 | 58: **missed** |
| `slow-leaders` | longest wait: stuttering; late | 528; 1,130 | 188; 252 | 170: **missed** |
| | with a wrong clock | 148 | 118 | 170: met |
| | p99 from a second after each | 1,022 | 71 | 58: **missed** |
| `lies:NAME` | longest wait: `censor`; `busy`; `junk`; `starve` | 1,140; never; 2,515; 2,320 | 616; 612; 555; 560 | 550: **missed** |

## Rush hour on one machine

48 shards and governance (343 processes), 30,000,000 wallets, 9,000 merchants, and 60,000 fares a second for 15 s: 900,000 fares, without faults.
Both builds overload this machine, and change each shard's leader about twice or more. Faults were not played at this size.

    make scorecard SCORECARD="--case healthy --setup packed --runs 3"

| | `6ab2237` | Now | Target |
|---|---|---|---|
| p50 | 2,976; 721; 894 | 402, 260, 122 | |
| **p99** | never; never; never | **never; 1,459; 381** | 98: **missed** |
| fares without a receipt | 390,299; 111,023; 170,177 | 35,149; 6,601; 0 | 0: **missed** |
| final a second | 30,175; 50,171; 45,686 | 55,688; 58,320; 59,421 | |
| view changes | 151, 108, 114 | 98, 97, 96 | 0: **missed** |
| busy cores | 29.3, 28.2, 28.8 | 28.5, 28.0, 27.0 | 22: **missed** |
| validators' CPU, µs a receipt | 631, 476, 512 | 391, 401, 415 | |
| validators' memory, GB | 27.3, 27.3, 27.3 | 24.2, 23.9, 23.4 | 20: **missed** |
| KB written a fare | not reported | 4.0, 4.1, 4.5 | 6: met |
| credits, p99 | 5,625; 3,745; 4,020 | 3,546; 3,031; 1,841 | 500: **missed** |

## What a fare costs

An overloaded machine makes larger blocks, which are cheaper for each fare. So cost is compared at a fixed spacing, on half of rush hour, where both builds paid every fare.

    ridgeline-lab run --out /tmp/cost --shards 24 --wallets 2400000 --seconds 8 --seed 1 --rtt-ms 20 \
        --set shortest_block_interval_ms=30 --set longest_block_interval_ms=30

| | `6ab2237` | Now | Target |
|---|---|---|---|
| validators' CPU, µs a fare | 630, 642, 681 | 531, 534, 459 | half: **missed**. The medians' ratio is 0.83 |
| p99 | 289, 104, 177 | 110, 77, 71 | |
| view changes | 24, 0, 12 | 0, 0, 0 | |

One shard without delay (`--case lone-shard`) held 30,000 fares a second at p99 <= 100 and not 50,000, against a target of 100,000. That is one run of `2e2547a`, on the same kind of machine.
[The gateway](../../docs/sizing.md#a-million-gates) has its own figures. A [profile-guided build](profile-guided.md) was slower.

Runs on separate machines, and beside other programs, exist only [for older code](earlier-figures.md).
