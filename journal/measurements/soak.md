# Faults on all 343 processes

All of this ran on one 32-core machine that other work kept full (load averages of 150 to 490), and the short runs ran
beside the soak. So the waits say little about speed. The binaries were release builds of `ae863df`, but for one timeout,
and we failed to note which. "Passed" means that the checker found no wrong answer: these runs set no limit on waiting.
Unless it says otherwise, a run had 48 shards and governance, 1,000,000 wallets, 1,500 fares a second, and blocks at
least 100 ms apart.

## Thirty minutes of random faults (`make soak`)

Seed 1, with 17 standbys. Each committee, governance too, has a bout of one or two faults for 2 to 12 s, and then rests for
45 to 135 s, so that R4's budget holds. That made 2,633 rows of faults and remedies, with every lie and every kind of disk.
Snapshots come every 4 MB of log, and 6 MB are retained, so that the disk cycles. The policy was milder than by default: dead after
40 s and not 10, slow at 2 s and not 50 ms. So this says nothing of the default policy under random faults.

**It passed**, and no validator crashed. The checker went through 2,682,443 receipts, 53,877 reads and 802,036 blocks.
There were 822 view changes and 218 changes of epoch; 216 buckets moved and 14 seats were replaced.

**Memory, disk and descriptors level off** within three minutes. Each cell is the median validator and the greatest. A
restart would hide a leak, so the 135 that never had one are shown apart.

| Minute | Memory, MB | ...never restarted | Disk, MB | Descriptors |
|---|---|---|---|---|
| 1 | 30 / 48 | 30 / 43 | 5 / 12 | 30 / 378 |
| 3 | 42 / 64 | 42 / 53 | 11 / 15 | 328 / 411 |
| 5 | 40 / 65 | 41 / 59 | 11 / 18 | 314 / 411 |
| 9 | 40 / 61 | 41 / 56 | 11 / 16 | 296 / 405 |
| 13 | 39 / 57 | 41 / 56 | 11 / 19 | 267 / 404 |
| 17 | 39 / 64 | 41 / 59 | 11 / 17 | 242 / 400 |
| 21 | 38 / 63 | 41 / 59 | 11 / 18 | 195 / 374 |
| 25 | 38 / 68 | 41 / 59 | 11 / 17 | 155 / 373 |
| 29 | 38 / 59 | 41 / 59 | 11 / 16 | 131 / 366 |

**The second minute was bad.** 15,588 of its 89,783 fares got no answer, and 19 did in all the other minutes. They were past
their grace at the close, so the checker settled them from the log. Governance marked shards as stalled 50 times, all but
once in that spell, and replaced three validators whose restarts took over 30 s. The first `equivocate` run below was going
on beside it, and did as badly, with half the processor time that it needs. Both came back by themselves. Over the whole
soak p99 was 14 s; over its last twenty minutes, with the same faults and no second network, it was 157 ms, and the worst
wait 1.0 s. Of 200 returns from a harmed disk, the median took 0.3 s.

**Not settled: whether we deepen such an overload.** In that minute the median validator went from 59 descriptors to 341.
When slices go unacknowledged, followers send them too and try other seats (X3), so nearly everyone dialled everyone, and
paid for the handshakes when there was least to pay with. We did not measure what share of the time that took. A link is
never closed for being idle, so the count is bounded by the directory, and fell only as validators were restarted.

## Again, with seed 2

At `b3e9e1e`, beside tests and simulator campaigns that kept 18 cores busy, with the same mild policy. **It passed, and every one of
2,698,909 fares was paid in time:** p99 113 ms, and the worst wait 1.5 s. There were 328 view changes; 425 buckets moved and 12 seats
were replaced.

| Minute | Memory, MB | ...never restarted | Disk, MB | Descriptors |
|---|---|---|---|---|
| 3 | 25 / 38 | 25 / 38 | 11 / 18 | 32 / 391 |
| 11 | 26 / 41 | 27 / 41 | 11 / 18 | 37 / 388 |
| 19 | 27 / 42 | 27 / 42 | 11 / 16 | 81 / 383 |
| 29 | 27 / 46 | 28 / 42 | 11 / 17 | 83 / 376 |

The median's memory still crept up by 3 MB while its descriptors grew, and both were flat over the last five minutes.

## Each fault alone, and two liars everywhere

    ridgeline-lab run --out DIR --shards 48 --wallets 1000000 --rate 1500 --standbys 4 --policy slow_ms=2000 \
        --set shortest_block_interval_ms=100 --seconds 25 --faults benchmarks/faults/alone.csv

`alone.csv` gives every fault and lie two shards of its own, one for the leader and one for a follower, for 8 s; it also
replaces a leader and a follower, and moves a quarter of a shard. It passed: 37,700 fares of 37,700 paid, p99 1.1 s.

`liars.csv` has the leader and a follower of all 49 committees collude from the third second of 15 to the end. It was run
with each lie in place of `equivocate`, with 22,601 fares each: give it to the command above, with `--seconds 15`. All
passed, and every validator recovered.

| Lie | Unknown until the closing resend | p50 / p99, s | View changes | Cores that the validators got |
|---|---|---|---|---|
| `equivocate` | 3,180, of which 1,771 expired | 19 / never | 454 | 2.1 |
| `equivocate`, again, to see whether that was the lie or the machine | 0 | 0.3 / 2.0 | 114 | 3.5 |
| `withhold` | 0 | 1.4 / 5.8 | 181 | 3.0 |
| `censor` | 7 | 0.1 / 2.6 | 196 | 3.5 |
| `bad-state` | 0 | 1.3 / 5.2 | 110 | 3.8 |
| `forge-credit` | 0 | 0.6 / 9.8 | 216 | 3.1 |
| `stale-read` | 0 | 0.2 / 1.0 | 3 | 3.5 |
| `slander` | 0 | 0.07 / 0.15 | 0 | 4.2 |

**A wrong workload.** The first had all the lies in one run, each told by whoever led by then. It was void: every validator
had lied at some time, and the checker takes no hashes from a liar. The first soak had the same flaw, and was stopped after
five minutes. Now two seats tell all of a shard's lies.

**5,000 in flight.** One shard, 100 ms round trips, and 8,000 fares at the instant when the leader and a follower begin to
equivocate. The leader was caught; every fare was paid once, all in later views. They are in flight as their clients see
it: a leader keeps at most 4,096 in blocks, and the rest in its pool. `make test` has this run, and one with two liars in all
49 committees (`crates/lab/tests/runs/{faults,full_size}.rs`).

## The random liar, forged payments and wrong clocks

These ran on a few shards only, with a release build of `ce5b2d5`, beside other work that kept 13 or more cores busy. The short
runs had 3 shards and governance, 100,000 wallets and 1,500 fares a second for 60 s. Seats 0 and 1 of every committee were faulty
from the third second on. **All 12 passed.**

| Fault | Runs | Unknown, of about 90,000 | p99, ms | View changes |
|---|---|---|---|---|
| `random` | 4 | 0 | 64 to 254 | 2 to 8 |
| `forge-payment` | 2 | 0 | 82, 130 | 6 |
| `clock`, from an hour behind to a year ahead, changed after 30 s | 2 | 0 | 516, 831 | 8, 10 |
| `random`, and every leader cut off for 1.2 s in each 2.5 s | 3 | 15 to 80 | 1,331 to 1,870 | 112 to 117 |
| `forge-payment`, likewise | 1 | 0 | 206 | 106 |

The cuts bring the liars back into the lead. They also make a third faulty validator, so a shard can stall meanwhile. The unknown
fares had all been refused as busy.

The soak now draws all three faults. Governance replaces forgers too, so it starts more standbys. Ten minutes on 8 shards, with
seed 3, passed: all 900,838 fares were paid, p99 225 ms. Governance replaced three liars, after 16 lies of the kinds that it can prove. **It has not been run at 48 shards since.**

Two validators that had been random liars went on growing afterwards, from 32 MB to 51 and 74, and then levelled off. A third had
92 MB at the last sample. Such a liar keeps up to eight old snapshots, which probably explains it. The median stayed at 36 MB or less.

## Two seats of every shard lost at rush hour

On `2f478bc`, with all 343 processes on one quiet 32-core machine with IFMA:

    ridgeline-lab run --out DIR --shards 48 --wallets 30000000 --rate 60000 --seconds 60 --rtt-ms 20 --seed 61 --faults two.csv

    at_ms,action,shard,validators,arg
    5000,save-disk,all,0,
    15000,kill,all,0+1,
    25000,restart,all,0,old-disk
    25000,restart,all,1,empty-disk

Seats 0 and 1 lead the first two views. The checker passed. All 3,597,678 fares were paid, with a median wait of 70 ms, a p99 of 199 ms and a longest wait of 551 ms. The slowest credit took 3.5 s.
There were 177 view changes, and every validator had recovered when the load ended.

## After the fixes: the default policy, and reboots

Release builds of `346ba74`, with 48 shards, 1,000,000 wallets and 1,500 fares a second. Two or three soaks ran at once, beside other
work that kept all 32 cores full (load averages of 100 to 820), so the waits say little. All but the first kept their disks in memory,
where a sync costs nothing.

`--default-policy` leaves governance's policy alone, and starts more standbys. With `--reboots` every restart erases the bookmark,
and one bout in six is a power cut of three to seven of a shard's machines. Half of the cuts bring back one or two old disks.

| `benchmarks/soak.py` | Minutes | Verdict | Fares | Unknown | p99, ms | View changes | Seats replaced |
|---|---|---|---|---|---|---|---|
| `--seed 1` | 30 | passed | 2,698,050 | 25 | 4,530 | 2,779 | 41 |
| `--seed 1 --default-policy` | 30 | passed | 2,698,050 | 0 | 105 | 334 | 35 |
| `--seed 1 --reboots`, first workload | 30 | **void: two shards stopped** | 2,698,050 | 14,561 | 1,248 | 494 | 29 |
| `--seed 2 --reboots --default-policy`, first workload | 22 | passed | 1,979,688 | 219 | 110 | 339 | 16 |
| `--seed 1 --reboots`, corrected | 18 | passed | 1,618,116 | 303 | 206 | 298 | 18 |

No validator crashed, and none logged an error. Every seat that was replaced unprompted had lied, or had been silent for longer than the policy allows.
The median validator's memory ended at 33 to 37 MB, with 11 MB of disk. The largest that we traced, up to 163 MB, had all been random liars.

**The first run was starved of disk** from its tenth minute to its twenty-first: hundreds of validators waited in the kernel's write throttle, and
p99 was 6 s. Governance marked shards as stalled, and 25 fares were turned away as busy. It recovered by itself, and in the last eight minutes
p99 was under 150 ms. A first try with the default policy shared that disk. We stopped it after eleven minutes, to keep room on the disk, so it has no verdict.

**The default policy is hardly provoked.** It replaces a dead validator after 11 to 13 s, and a bout lasts at most 12. So only two of those 35 seats were replaced for absence.

**The unknown fares of the runs with reboots** were sent to a shard in a power cut, or to the two that stopped. The checker settles them from the log.
Their gates had not waited out their 35 s; in the lab that takes a "busy".

**A wrong workload stopped two shards,** in the 27th minute. Each had a power cut with two old disks, and a third machine in the cut had been a random liar minutes before.
That liar signs for views that it has not entered, and its disk does not show it. So its peers' answers proved its disk old (R2), three were
recovering, and the shard waited for an operator, as it must (agreement-10). That is three faults, and the soak means to make at most two.
On four shards and governance, such a cut made the former liar recover in all five; without the lie it did so in none, and the run passed.
An independent review confirmed the cause. In the first schedule, shards 23 and 43 have such a cut in the 27th minute, of four machines and of three.
It played a cut of three: the former liar became the third to recover in four shards of four. Without the lie, or with an old disk for the liar, only two did, and the run passed.
In five cuts of all seven, the former liar never had to recover.
Now the old disks go first to the seats that tell a shard's lies.

**The corrected workload then passed for 30 minutes,** with seed 1 on `bc2693a`, where a muster is followed by a rejoin. Its disks were in memory, and other work kept about 20 cores busy.
Of 2,698,050 fares, 218 were unknown, all refused for a shard that was marked as stalled. p99 was 122 ms. There were 468 view changes, and 25 seats were replaced.
The median validator's memory ended at 36 MB. One had 333 MB for a few minutes, and we did not trace it.

## At format 4

Two soaks of 30 minutes ran at once on `d2aec63`, with their disks in memory, beside other work that kept 26 cores busy. Since that commit only the archive's code has changed.
The soak with neither option was not run again.

| `benchmarks/soak.py` | Verdict | Fares | Unknown | p99, ms | View changes | Seats replaced |
|---|---|---|---|---|---|---|
| `--seed 4 --reboots` | passed | 2,697,327 | 737 | 977 | 694 | 30 |
| `--seed 5 --default-policy` | passed | 2,701,956 | 0 | 417 | 505 | 44 |

No validator panicked or logged an error. The unknown fares had been refused, 587 for a shard that was marked as stalled and 150 as busy.
The median validator's memory ended at 33 to 34 MB, and the largest in the tables had 148 MB.

[Two seats of every shard were lost at rush hour](#two-seats-of-every-shard-lost-at-rush-hour) again, on `4139cfd`, with the same command and a quiet machine.
The checker passed, and all 3,597,678 fares were paid. The median wait was 108 ms, p99 498 ms and the longest 1,356 ms, so riders waited longer than on `2f478bc`.
The slowest credit took 4.3 s. There were 235 view changes, and every validator had recovered when the load ended.

## With rules 7

`benchmarks/soak.py --seed 16 --reboots` passed on `e5c76a5a`, for 30 minutes, with its disks in memory, beside other work that kept 22 cores busy. So the waits say little, and some faults came up to 1.1 s late.
All 2,699,711 fares were paid, and 24 seats were replaced. The median validator's memory rose from 39 to 46 MB, and that of those which were never restarted from 39 to 50, where it was still rising.
The soak without `--reboots`, and that with `--default-policy`, were not run again.

## With rules 8, on twelve shards

`benchmarks/soak.py --shards 12 --seed 18301 --reboots` passed on `46ac63ea`, in the `measure` profile, for 30 minutes. That size fits 6 cores: 111 processes, 1,000,000 wallets, 1,500 fares a second, and 6.5 GB at the validators' peaks.
It was not run at 48 shards. All 2,699,734 fares were paid, through 784 rows of faults and remedies, 471 view changes and 284 restarts. 55 buckets moved, 6 seats were replaced, and no validator logged an error.

The median validator's memory was 52 MB after three minutes, and from 53 to 56 MB for the rest. The largest had 94 MB, and disks stayed at 15 MB. Every validator was restarted at some time, so a slow leak would not show.

Other work shared those cores and the disk, and one sync took 9.8 s, so the waits say little: p99 was 2.3 s. All waits of over 12.5 s were in power cuts of five or more of a shard.
The longest, 23 s, was in a shard whose seven machines came back just before a second shard lost power. Its log shows 10 s between the muster and its first vote, which is what R7 waits for a shard that is down.
