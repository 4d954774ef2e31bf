# Who gets the votes, and when the second round runs

Three choices decide what a block costs beyond its fares. Each was built both ways. Unless it says otherwise, a figure is
from rush hour for 15 s on 32 AMD EPYC cores without IFMA, and each run is given. There was time for only two alternating
runs of each variant, and in the first run of the chosen one, and of "always", the machine's host took much of its time.

## To the leader, or to everyone

With votes to the leader, a second round has four hops: proposal, vote, lock, commit. With votes to everyone, each follower
makes the lock itself, which saves one; but there are 42 messages instead of 6, and everyone verifies every vote.
All-to-all is commit `0a7d5bc`, taken out again in the next.

| | To the leader (`ae863df`) | To everyone |
|---|---|---|
| rush hour: p99 ms | 1057 (starved), 61, 61 | 97, 67 |
| rush hour: CPU µs a fare | 377 (starved), 346, 349 | 404, 395 |
| 24 shards, 20 ms round trips, healthy: p50 / p99 | 55 / 74, 55 / 73 | 60 / 87, 62 / 89 |
| the same, one follower silent | 84 / 102, 81 / 99 | 73 / 94, 75 / 98 |

**We kept the leader.** All-to-all wins its hop, 6 to 11 ms at the median, only when a follower is silent and the network is
wide. It costs 14% more CPU all the time, and on a busy machine that gives the hop back at p99. **A wrong guess:** one shard
by itself had shown 70 against 87 ms at p99, and we expected that to carry over. Sending votes to everyone only while a
follower is known to be silent might get both; it is not built.

## Always a second round, or only when it is needed

The design says that both paths run at once, with no timer between them. Taken literally, every block gets a lock, a
second sync and a commit, though the seventh vote is nearly always a millisecond behind the fifth. So the leader holds the
lock back, but only for seats that were in time for one of the last three blocks, and only for twice as long as the five
took. A closed connection ends the wait at once, and a silent seat after three blocks. Both are in the code:
`longest_lock_hold_ms = 0` is "always".

| | When needed | Always |
|---|---|---|
| p99 ms | 1057 (starved), 61, 61 | 1316 (starved), 721 |
| CPU µs a fare | 377, 346, 349 | 436, 432 |
| fast certificates | 99 to 100% | 66%, 73% |

"Always" tips this machine over. With CPU to spare (12 shards on 8 cores with IFMA, one run each) it was 60 against 51 ms,
and only 59% of certificates were fast, since commits often beat the last vote.

Again at `3a04e12`, three runs each in turn, none starved, and this time also with a network and a silent follower:

    benchmarks/rush.py shorter --set longest_lock_hold_ms=0
    benchmarks/rush.py far --shards 24 --set longest_lock_hold_ms=0

| | When needed | Always |
|---|---|---|
| rush hour: p50 / p99 ms | 34 / 102, 34 / 74, 34 / 94 | 91 / 430, 88 / 408, 68 / 288 |
| rush hour: CPU µs a fare | 349, 353, 338 | 425, 423, 414 |
| rush hour: fast certificates | 100% | 62% |
| 24 shards, 20 ms round trips, healthy: p50 / p99 | 56 / 79, 55 / 74, 55 / 73 | 62 / 102, 61 / 89, 60 / 86 |
| the same, one follower silent | 83 / 106, 82 / 102, 81 / 103 | 84 / 128, 83 / 106, 82 / 103 |
| CPU µs a fare over both | 652, 654, 656 | 669, 713, 717 |

"Always" costs a fifth more CPU in rush hour, and wins nowhere: not even with a silent follower, the case that it is for, since
by then the leader has stopped holding the lock back. These figures are for ten seconds of silence, and do not single out its
first three blocks.

**What failed.** The hold was first capped at 20 ms. Under overload every round takes longer than that, so the second round
switched itself on just when it was least affordable, and fast certificates fell to half. The cap is now 100 ms.

## A certificate for every block, or as few as will do

A follower needs a final certificate to keep its window of eight open, and to answer reads; not one for each block, at seven
checks each. It now gets one with every fifth or sixth proposal, or after 130 ms, or at once if it has forwarded something
(`7132a7c`). That removes about one check in ten. It was measured only together with [versions.md](versions.md). The costs:
followers, and so archives, are up to 130 ms behind, and a view change carries a few more blocks.
