# Shards of 6,250,000 wallets for eleven minutes

**The question.** At 2,083 fares a second a shard for ten minutes, and twice that for one, does a validator stay under 600 MB, with flat memory and disk?
[A shorter run](../decisions/quick-restarts.md) had ended at 568 MB, still rising.

**It stays under 535 MB, and its disk is flat. Memory still rises by 3% in the last third, where the scorecard allows 10. These runs miss a p99 of 100 ms in every 5 s.**

    ridgeline-lab run --out run --shards 1 --wallets 6250000 --rate 2083 --seconds 600 --then 4167:60 --rtt-ms 20

Each is one run of `--profile measure`, on 28 cores of which other work kept 22 to 29 busy, and on a shared disk. Each overlapped the next. All three passed the checker.
The first is of about `005d966c`. The others also have the first mend below, and a few later commits. The machine was calmer for them, so not all of the gain need be the mend's.

| | One shard, before | One, after | Two, after |
|---|---|---|---|
| the largest validator, MB: up to 200 s; 400; 600; in the burst | 543; 579; 588; 598 | 492; 510; 522; 532 | 480; 493; 504; 533 |
| all validators' disks at their peak in the same spans, GB | 2.6; 3.6; 3.4; 3.5 | 2.6; 3.2; 3.2; 2.9 | 5.2; 6.0; 5.8; 6.1 |
| the run's whole folder at its peak, GB | 4.3 | 3.8 | 8.0 |
| written for a fare by all validators, KB | 8.5 | 8.9 | 11.4 |
| the lab, GB: writing the openings; at the end of the load | 1.7; 0.7 | 1.9; 0.7 | 3.5; 1.4 |
| p50; p99, ms | 71; 209 | 63; 144 | 54; 203 |
| fares given up as `busy`, of 1,500,000 a shard | 675 | 0 | 3,295 |

## What it changed

**A save held the whole old state until its end.** A validator had 440 MB before its first snapshot. Each page that changed during the 20 to 45 s of a save was then in memory twice,
which added 55 to 100 MB, and the process kept nearly all of that afterwards. A save now lets go of each part once it is written. On paper that leaves a quarter of the copies; the first save added about half as much.
Later ones still add 5 to 25 MB each. We suppose that freed pages leave holes which the allocator does not fill at once. No run was long enough to show where that ends.

**All openings were written at once,** at about 1.75 GB each: 21 GB for twelve. They now go in waves of 26 million accounts. The peak after that change is not measured.

**First snapshots are staggered over a minute,** as well as by bytes, since [four seats began theirs together](four-sites.md#one-shard-at-21000-a-second) at 21,000 fares a second.
Only a unit test has seen this. It can put off the first snapshot after a restart by that minute.

## Stalls

Leaders began 21 snapshots. One fell beside a gap of 340 ms between blocks, and the others beside none over 135. That gap, and the first run's eight bad seconds,
each came while the next run was making its network. In those eight seconds three followers were saving too. The third run gave its fares up in the burst, when both shards stalled together twice.
So we suspect the shared machine, but have not ruled out the snapshots. In its calmest 25 s the third run had a p99 of 39 ms.

## Twelve shards, worked out

| | |
|---|---|
| validators' memory | 45 GB |
| disk | 48 GB, and more if saves are slow enough to overlap. The lab asks for 52 |
| writes at 25,000 fares a second | 285 MB/s |
| the lab | 9 GB for the openings, 8 under load, and about 12 while it checks |

## With cards, and saved changes

**Both targets are missed: the worst 5 s had a p99 of 128 ms, against 100, and a restart took up to 9.4 s, against 3.**
This is one run of `798a0902`, built with `--release`, alone on 32 virtual EPYC cores without IFMA. It passed the checker, and all 2,665,678 fares were paid.

    python3 journal/trials/large_cards.py target/release /tmp/large

[That probe](../trials/large_cards.py) gives one shard of 6,250,000 wallets with cards 4,167 fares a second, with round trips of 20 ms. After ten minutes it kills three validators, 15 s apart, and starts each a second later.

| | |
|---|---|
| p99 of each 5 s before the kills, ms | median 44. The worst are **128** (from 545 s), 95 (from 480 s) and 59. One of 120 is over 100 |
| the worst 5 s among the kills | 101, when the leader was killed |
| the whole run: p50; p99; longest | 39; 53; 154 |
| syncs, ms: p50; p99; longest | 0.7; 2.0; 62 |
| steal; busy cores | at most 0.02; 2.3 on average |
| the largest validator, MB, in each 100 s | 2,438; 1,414; 1,432; 1,445; 1,552; 1,565; 1,567. Its peak was 2,567 |
| the largest validator's disk, likewise | 270; 549; 832; 1,139; 1,972; 2,281; 2,566 |
| written for a fare by all validators; the lab's peak | 10.1 KB; 8.8 GB |

| Killed | Its last snapshot ended | Files of changes | Seconds to a vote |
|---|---|---|---|
| seat 4 | at about 428 s | 31 | 2.2 |
| seat 5 | just before the kill | 5 | 1.9 |
| seat 0, the leader | it had saved none | 99 | **9.4** |

- **The slow restart spent about 8 of its seconds loading.** It differs in two ways: it had no snapshot, and thrice the files. [It is the first](what-binds-rush-hour.md#a-start-without-a-snapshot).
- **The two bad spans were not traced.** Only three followers finished a snapshot, at about 428, 538 and 615 s. No leader did, so this run says nothing of that.
- One shard had the disk to itself, and sent no credits. Many large shards on one disk (K52) were not run.
