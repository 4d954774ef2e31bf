# Earlier figures

All of these are from before `6ab2237`. [The benchmarks](../../docs/benchmarks.md) have the current ones.

These figures are of code in which followers shared the checking of signatures. Every validator now checks them all, which
[costs more](../decisions/every-signature.md#what-it-costs). That was measured at [healthy rush hour](../decisions/format-4.md#what-all-the-fixes-cost-at-rush-hour),
and [with two seats of every shard lost](soak.md#at-format-4). Twice that load was last run [at format 2](price-of-format-2.md).

Every run here had signatures, TLS and syncs on, and passed [the checker](../../docs/testing.md#the-checker). Waits are in ms, from the scheduled
tap to the verified receipt. "Never" means that more than that share of fares got no receipt in time.

**Rush hour** is 48 shards and governance (343 processes), 30,000,000 wallets, 9,000 merchants, and 60,000 fares a second.
The gates run on the same machine, and verify each certificate once.

    cargo build --release
    benchmarks/rush.py healthy --seed 51                      # or any other case that is named below
    benchmarks/rush.py healthy --shards 8 --out /tmp/run      # smaller, and keeping report.html with its plots

There is one binary, which picks its signature verifier as it starts. Both machines are virtual, with 32 cores:

| | |
|---|---|
| **portable** | AMD EPYC without AVX-512 IFMA. Its host sometimes took much of its time; such runs are marked *starved* |
| **fastest** | Intel Xeon with IFMA |

Unless it says otherwise, a figure is from `32613eb`, and all runs of each case are given, in order.

## Healthy, beside the baseline

The baseline is `3e583d8`, tagged `baseline`: the first version that did the main job from start to finish. Runs of 60 s; the portable
ones took turns with the baseline, whose first was starved.

| | Baseline, portable | Portable | Fastest | Five minutes, portable | Target |
|---|---|---|---|---|---|
| p50 | 7,735; 2,512; 2,642 | 33, 32, 32 | 16, 16, 16 | 32 | |
| **p99** | never; never; 11,693 | **61, 59, 59** | **40, 40, 39** | **60** | 100 |
| p99.9 | never | 92, 70, 77 | 49, 64, 60 | 117 | 200 |
| the worst shard's p99 in any 5 s | never | 114, 95, 103 | 69, 85, 90 | 223: **missed** | 200 |
| credits p99 | 3,452; 3,591; 3,919 | 803, 799, 800 | 759, 760, 758 | 800 | 1,000 |
| reads p99 | never; 4,569; 6,908 | 115, 104, 107 | 57, 56, 55 | 109 | 200 |
| CPU µs a fare | 576, 463, 457 | 353, 346, 346 | 314, 315, 312 | 346 | |

The baseline made 45,291, 56,716 and 56,901 a second final, with about 60% fast certificates, in 39 to 40 GB. Now it is all 60,000,
with 100% fast, in 27 to 29 GB. The baseline was not timed with faults: it does not hold the rate without them.

The five minutes were a little starved. Their slow fares were in the first minute; in the other four none waited over 108 ms.
On the fastest machine they were last run at `3a04e12`: p99 55, and a worst window of 206.

## With faults, on the fastest machine

Each fault hits **every shard at once**. The seeds are 81, 82 and 83. With faulty followers the target is 100, and at most
1.5 times the healthy run's 40. The healthy phases of these runs had p99 41 to 57.

| Case | Phase | p50 | p99 | Worst | Target |
|---|---|---|---|---|---|
| `followers-then-flapping` | one silent | 29, 27, 26 | 58, 57, 55 | 78, 98, 83 | met |
| | two silent | 25, 22, 21 | 53, 46, 44 | 201, 193, 165 | met |
| | they return, after 10 and 20 s | 38, 29, 25 | 151, 70, 67 | 257, 199, 212 | **missed**: over 60, and once over 100 |
| | 10 s later, two flap every half second | 25, 27, 24 | 68, 70, 62 | 160, 119, 124 | under 100; **missed**: over 60 |
| `slow-followers` | one 100 ms late | 35, 28, 29 | 106, 58, 59 | 226, 98, 90 | **missed** in the first run |
| | two | 33, 32, 30 | 62, 61, 60 | 87, 77, 86 | under 100; **missed** just: over 60 |
| `far` | 20 ms round trips | 63, 62, 62 | 86, 84, 85 | 140, 136, 142 | met, and the aim of 100 |
| | and one silent | 86, 88, 87 | 106, 109, 109 | 138, 134, 135 | met: 150. The aim is missed |
| `leaders` | leaders killed | 27, 28, 25 | 147, 131, 115 | 259, 236, 205 | met: no fare over 500 |
| | leaders paused | 31, 28, 27 | 318, 325, 300 | 401, 417, 385 | met |
| | seats 0 and 1 paused | 34, 32, 35 | 547, 544, 581 | 626, 617, 680 | met: no fare over 1 s |
| | 2 s after the killing | 26, 29, 23 | 51, 56, 46 | 70, 69, 66 | met; likewise after the pauses |
| | the paused leaders return | 19, 18, 16 | 111, 63, 50 | 344, 235, 213 | |
| | seats 0 and 1 return | 20, 18, 19 | 269, 269, 292 | 513, 477, 604 | |
| `empty-disks` | one dead | 27, 25, 24 | 56, 58, 49 | 120, 152, 160 | met |
| | it catches up | 25, 26, 24 | 70, 70, 68 | 155, 186, 164 | **missed**: under 100, but not as when healthy |
| `bad-leaders` | they censor | 25 | 632 | 1123 | met: replaced, and no fare over 2 s |
| | they are 150 ms late | 41 | 470 | 576 | met |
| `uneven` | one merchant gets 80% | 18 | 45 | 76 | met |
| | one payer makes 4,000 a second, and gets them | 17 | 43 | 74 | met |
| | five flood, at 10,000 a second each | 19 | 55 | 103 | met |
| `double` | twice the load: 119,791 a second final | 36 | 70 | 151 | met, and the aim of p99 100 |
| | the next 3 s | 17 | 50 | 74 | met |

The last three cases have one run each. At `c5b36a5`, one more had a worst wait of 1,296 under censors, and p99 60 at twice the load.
In `uneven` these are the other riders' waits. After all leaders are paused, credits take about 3 s. In `followers-then-flapping`, a
shard's worst 5 s reached 218 once, against a target of 200.

At `f8c1b45`, one run each, p99 was 144 with flapping, 122 with empty disks, 143 far away with one silent, and 1,072 at twice the
load; and in `followers-then-flapping`, 11,633 fares got no receipt in time.

In the plots the lines are p50, p99 and the worst wait; red marks are faults, and green ones their ends. They are of seed 81.

`followers-then-flapping`: one silent, two silent, both return, two flap.

![Waits by the second in the case followers-then-flapping](../../docs/plots/followers.svg)

`leaders`: seats 0 and 1 paused, and back; leaders paused, and back; leaders killed.

![Waits by the second in the case leaders](../../docs/plots/leaders.svg)

`empty-disks`: one killed, and restarted with nothing.

![Waits by the second in the case empty-disks](../../docs/plots/empty-disks.svg)

## With faults, on the portable machine

**Most targets are missed here.** Rush hour takes three quarters of this machine, and waits rise steeply above four fifths; the
fastest one starts from two thirds. Signatures are [nearly half of the time](../decisions/cold-code.md). The first runs of `followers`
and `flapping` were starved.

| Case | Phase | p99 | Worst | No receipt in time | Target |
|---|---|---|---|---|---|
| `followers` | one silent | 112, 76 | 356, 255 | | met in the second run |
| | two silent | 75, 60 | 621, 458 | | met |
| | they return | 499, 225 | 941, 508 | | **missed** |
| `flapping` | | 465, 269 | never, 460 | 76, 0 | **missed** |
| `far` | healthy; one silent | 176; 359 | 357; 565 | | **missed** |
| `leaders` | leaders killed | 303, 411 | 522, 754 | | **missed** |
| | leaders paused | 467, 482 | 666, 692 | | **missed** |
| | seats 0 and 1 paused | 741, 756 | 906, 900 | | met |
| | they return | 801, 945 | never | 194, 1 | |
| `empty-disks` | one dead | 97, 105 | 405, 562 | | **missed**, just |
| | it catches up | 466, 492 | never | 12, 668 | **missed** |
| `double` | 109,501 a second final; p99 58 from 3 s after | never | never | 106,470 | met; the aim is missed |

## Beside the yardsticks

**The floor** is a program that does only the unavoidable work of 48 × 7 processes, with every validator verifying every fare,
and no clients, execution, proofs or streams. It ran in turn with Ridgeline, with the same verifier. The target is 1.5 times.

| CPU µs a fare | Blocks | The floor | Ridgeline | |
|---|---|---|---|---|
| portable | 33 to 36 ms apart | 299, 297, 303 | 353, 346, 346 | 1.14 to 1.18 times: met |
| fastest, for 30 s | both set to 25 ms | 171, 164 | 279, 280 | 1.6 to 1.7 times: **missed** |

A faster verifier helps the floor more: it checks each signature seven times, and Ridgeline three. Of our time, signatures
are then about a third, executing and hashing 30%, and sockets and the disk 20%.

**One shard beside seven CometBFT validators** running a payments app. Fastest, alternately, for 6 s. The last row now needs `--set shard_rate=100000` (M8):

| | Ridgeline | CometBFT | Target |
|---|---|---|---|
| p99 at 1,250 a second | 6.5, 6.0 | 38, 28 | a quarter. Met: 0.17, 0.21 |
| the same, one validator dead | 6.9, 6.8 | 291, 288 | met. Its figure is mostly its timeouts, here 200 and 50 ms |
| final a second, offered more than each holds | 48,608; 53,492 | 27,650; 29,712 | twice. **Missed**: 1.8 times |

[lone-shard.md](../decisions/lone-shard.md) has the profile.

## Since then

`e675cd9` spaces blocks a little wider on a crowded machine. Run in turn with `32613eb`, it had the same p99 within the noise, at about
6% less CPU ([pacing.md](../decisions/pacing.md#cheaper-blocks-on-a-crowded-machine)): healthy for 30 s, 36, 42 and 44 ms on the fastest
machine; for 15 s, 87, 73 and 60 on the portable one. On a fare's path, one sync has been added after it for a validator's first final block.
And every write of the log is now [made twice, under one sync](../decisions/one-sync.md). **All figures on this page are from before that.**

These are one run each on the fastest machine, seed 99, with no run of the older code beside them. Most are somewhat worse than above,
and we cannot tell the code's part in that from the machine's.

| Case | p99 |
|---|---|
| healthy, the first 10 s | 42 to 53 |
| one silent; two; they return | 93: **missed**; 49; 82: **missed** |
| flapping | 79: **missed** |
| one 100 ms late; two | 62; 63: **missed** just |
| empty disks, catching up | 77: **missed** |
| the worst fare with leaders killed; paused; two seats paused | 264; 390; 656: met |

## The way there

Portable. Each pair was run alternately, three times, for 30 s.

| Commit | What it adds | p99 | CPU µs a fare |
|---|---|---|---|
| `10b310c` | [the tree changed in place](../decisions/versions.md); [fewer certificates](../decisions/voting.md) | never (starved), 1,568, 1,590 | 529, 463, 464 |
| `39e92f1` | [followers share the signatures](../decisions/shares.md); a limit on what is in flight | 130, 74, 66 | 394, 391, 393 |
| `d0d0638` | the same, in the next pair | never (starved), 68, 74 | 405, 385, 390 |
| `64078d5` | [pacing and resting](../decisions/pacing.md) | 61, 61, 61 | 356, 356, 355 |

In those last three runs: p50 31 to 34, p99.9 69 to 86, the worst shard's p99 in any 5 s 79 to 112, 100% fast certificates,
credits p99 800, reads p99 108, 27 GB, and 24 of the 32 cores busy. Three later runs of 15 s at `ae863df` gave 1,057
(starved), 61 and 61: there is little slack on this machine. [cold-code.md](../decisions/cold-code.md) and
[catching-up.md](../decisions/catching-up.md) have the steps since.

## Smaller networks

Fastest, one run each.

- **An idle shard,** at 20 fares a second for 5 s: p50 1.9 ms, against a target of 5.
- **A quarter of a shard moves,** among four at 1,250 a second, at `841e0cb`: a moving account waited at most 90 ms, against a target
  of 1 s. The others' p99 meanwhile was 29 ms, against their usual 8: **missed**.
- **A standby takes a seat** 8 s into that load, at `841e0cb`: it was signing 1.1 s after the order, against a target of 15.

## Elsewhere

- The trade-offs: [voting](../decisions/voting.md), [pacing](../decisions/pacing.md) and [slices](../decisions/slices.md).
- [On separate machines](separate-machines.md), at `7286c69` and not since: p99 137 to 158 healthy and about 170 with
  one silent (**missed**: 100); no fare over 877 ms while a site is lost (met), and up to 2.2 s as it returns; the rate grows 75%
  as fast as the cores (**missed**: 85%). It also works out 500 shards on paper.
- [Governance](governance-on-real-processes.md): moves, replacements and drains.
- [The gateway](../../docs/sizing.md#a-million-gates), [the archive](../decisions/archive.md), and [a rolling restart](../decisions/deploying.md).
