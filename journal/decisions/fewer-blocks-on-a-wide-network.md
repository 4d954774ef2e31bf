# Fewer blocks and second rounds on a wide network

**The problem.** With blocks 10 ms apart in four sites, the three trips took 46 ms where the network takes 32, and a fare cost the validators 770 µs. The aim was 0.8 of `32b0f75c`'s CPU in the deployed set-up, at no worse a p99.

## The floor

A block cannot do with less than 6 proposals, 6 votes and 7 syncs. With four gateways it also takes 28 ballots and 4 receipts. That is 44 packets. `32b0f75c` took 105, and 14 syncs, on the virtual clock in four sites.

A profile of 35 validators was flat: 27% in the kernel, about 13% verifying, and no other function of ours over 3%. So what can be saved is whole blocks and whole rounds.
In runs of [calm.py](../trials/calm.py) on EPYC hosts, a fare cost about 360 µs, and a block about 6 ms more. Those hosts differed in steal, so that is rough.

## A seat that is only far

In uneven sites every block took a second round. [That was known,](direct-ballots.md#what-failed) and one cause had been mended. There were two more:

- A seat counted as missing if it was three blocks behind the *nearest* follower. A seat 30 ms away always is. A quorum's votes are the measure now.
- Once votes went to all, commits made a block final before the far vote came. That vote was then not counted as in time, so votes went to all for good.

Neither mend gains anything without the other. These are on the virtual clock: one shard, four gateways, syncs of 2 ms, and blocks held 10 ms apart.

| | p50 / p99, ms | Packets a fare: between validators; to gateways | Syncs a fare | µs a fare, by the model |
|---|---|---|---|---|
| before | 39.5 / 46.7 | 4.67; 4.62 | 1.16 | 495 |
| a quorum is the measure | 39.5 / 46.7 | 4.67; 4.62 | 1.16 | 495 |
| overtaken votes count | 39.7 / 46.6 | 4.56; 4.58 | 1.14 | 490 |
| **both** | 40.6 / 46.6 | 1.28; 2.48 | 0.58 | 328 |

**It costs** the gateways beside the leader a few ms, since commits reached them before the far vote. Through 28 gateways the p99 is 63 for 58.
Real blocks are further apart, and had fewer such rounds, so real processes gain less.

## The interval

A block's work comes back as queues on every trip. So where the leader waits for a processor at all, closer blocks do not shorten the wait.
One run each of `calm.py` on a 32-core EPYC without IFMA, with `--profile measure`. All had the budget of ballots, and all but the first row had the first mend above.

| Blocks | p50 / p99, ms | Validators' µs a fare | Syncs a fare |
|---|---|---|---|
| as before | 56 / 80; 54 / 78 | 726; 793 | 0.48; 0.59 |
| at least half a round trip apart | 55 / 80; 54 / 85 | 766; 759 | 0.52; 0.55 |
| the same, and no vote goes to all | 53 / 77 | 754 | 0.52 |
| half a round trip and the old interval, and no vote goes to all | 52 / 74 | 710 | 0.44 |
| a whole round trip | **51 / 73** | **702** | 0.39 |

**What was chosen:** up to a round trip, and at most 20 ms, blocks are 120 waits for a processor apart, and not 40. An idle machine's 90 µs give 11 ms. A near network and a full machine are paced as before.
The virtual clock has no such wait unless it is given `--cores`, so it keeps blocks 5 ms apart. The [switches](../trials/wide-network-switches.patch) set the weight, and undo the two mends.

## What failed, and wrong guesses

| Tried | |
|---|---|
| "Spare a second round, and the CPU is saved" | not by itself: the queues fall, the pacer brings blocks closer, and the cost is back. The third row above |
| Half a round trip between blocks, always | with no queue, closer blocks do shorten the wait: p99 38 for 43. Six fault tests of the virtual clock failed, and with them a leader's pause just after a slow sync cost 479 ms |
| Slices and headers half as often | 2% of the CPU, and credits took 692 ms for 420 |
| A leader sleeps once three fares wait | the run met heavy steal, and showed nothing |

A second series of 13 runs was spoilt by steal of two to seven cores. Blocks were 22 to 52 ms apart in both builds, so the new rule did not act.

## What it costs

On the virtual clock, `32b0f75c` and `77ee07ed`, which has other changes to the leader's queue and to timeouts too. Round trips are 20 ms. Cells give p50 / p99, for two seeds.

| | `32b0f75c` | `77ee07ed` | |
|---|---|---|---|
| six shards on four processors | 38 / 42; 37 / 42 | 48 / 60; 45 / 59 | blocks are 20 ms apart for 8. That model has no cold caches, and there closer blocks do shorten the wait |
| eight clients, and 5 ms of jitter | 69 / 97; 69 / 98 | 77 / 115; 77 / 112 | the budget of ballots takes jitter for a full link, and names nobody |
| two seats cut off and a third's syncs of 100 ms, at 4,200 a second | none given up in ten seeds | 366 and 300 of 29,000, in two of ten | not traced. It is not the window's further light round |

On separate machines, rush hour took 0.85 of `32b0f75c`'s CPU, with a p99 of 110 to 116 for 137 to 151. That build, `b370c0ca`, also has quicker hedges. **So the aim of 0.8 is missed there.**

## In turn with `32b0f75c`

`calm.py` on a quiet 32-core EPYC, with `--profile measure` and the switches. Each run offers 20,000 fares a second for 15 s. None lost a fare.

| | p50, ms | p99 | Validators' µs a fare | Gateways' | Packets a fare | Blocks, ms apart |
|---|---|---|---|---|---|---|
| `32b0f75c` | 54, 54, 53 | 71, 70, 73 | 776, 773, 770 | 159 | 12.6 | 15 |
| all fixes since, without these two changes | 54 | 73 | 772 | 159 | 12.3 | 15 |
| with no second round for a far seat | 52, 54 | 71, 74 | 762, 750 | 165 | 11.1 | 12 |
| **and with the wider interval** | 52, 52, 52 | 70, 73, 70 | 736, 729, 728 | 163 | 11.0 | 14 |

**The p99 is no worse, but the CPU is 0.94 of `32b0f75c`'s, and the aim was 0.8.** The other fixes cost a fare nothing. The wider interval only takes back what the spared rounds gave the pacer to spend.
Blocks would have to be about 20 ms apart or more. A weight of five would give 20 here, but also 18 ms on an idle machine, and has not run on a quiet host.
