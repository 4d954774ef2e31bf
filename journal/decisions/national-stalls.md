# What the national run waits for

**The problem.** In [its burst](../measurements/after-pacing.md#another-epyc-7bd72277-alone) the national run had a p99 of 106 to "never" in each 5 s, against 100. Snapshots were suspected, without a trace.

**It waits for the one disk that all its validators share, while 20 to 41 of them save a snapshot at once. This is not mended.**

## The trace

32 virtual EPYC cores with nothing else on them, ext4 with `discard`, `--profile measure`, one run of `4d19ca56`. It starts at the burst's rate.
The script times a 4 KiB sync of its own every 20 ms, and reads the kernel's counters. Its spans begin about half a second before the lab's.

    python3 benchmarks/stalls.py /tmp/run ridgeline-lab run --out /tmp/run --shards 12 --wallets 75000000 --rate 50000 --seconds 140 --rtt-ms 20 --seed 51

| Seconds | p99 in each 5 s | Saves under way | Written, MB/s | Discarded, MB/s | The probe's sync, mean ms | Busy cores |
|---|---|---|---|---|---|---|
| 0 to 30 | 60 to 68 | 0 or 1 | 211 to 272 | 0 | 1 | 14 to 17 |
| 30 to 45 | 65, 68, 67 | 12 to 23 | 464, 949, 970 | 0 | 1 or 2 | 17 or 18 |
| 45 to 70 | **132, 159, 188, 171, 240** | 20 to 41 | 920, 407, 393, 419, 500 | 0 | 3, 7, 9, 14, 13 | 19, then 14 or 15 |
| 70 to 100 | 60 to 75 | 24, then 0 to 11 | 1,120, then 253 to 587 | 0 to 154 | 1 to 3 | 15 to 18 |
| 100 to 110 | **143, 177** | 21, 28 | 709, 768 | 258, 280 | 5, 7 | 15 |
| 110 to 120 | 89, 86 | 30, 17 | 1,158, 958 | 570, 1,247 | 3 | 15 or 16 |
| 120 to 140 | **125, 128, 184, 130** | 19 to 24 | 562, 395, 409, 393 | 63 to 266 | 5 to 8 | 12 to 14 |

- **The disk takes about 950 MB/s for 15 s, and then 400 for 20 s.** We suppose that the host's cache fills. The logs alone write 250 MB/s.
  Every span over 100 ms had 19 or more saves under way. Without saves, 50,000 fares a second have a p99 of about 60.
- **It is not the copying of pages, nor the encoding:** from 35 to 45 s as many saves ran at full speed, with a p99 of 68.
- **It is not the processors, nor the lab.** Fewer cores are busy in a stall. The probe never overslept by more than 6 ms, and taps were late by 3.5 ms at p99.
- **It is not removal.** The first and worst stall came before anything was discarded. Of 15 syncs over 40 ms, one fell beside a discard of over 50 MB.
- **Saves come in waves,** of about 45 s in every 70, since the first ones are staggered over only the second half of the interval.

## A wrong guess: removing the old snapshot

[The log's trial](log.md#snapshots-beside-the-logs) had left that suspect, and a small program seemed to convict it. On another, busy machine, 84 processes each synced 12 KiB every 15 ms,
while three others each handled a file of 300 MiB. Cells are a sync's p99 and longest in ms, in two rounds.

| The three files are | First | Second |
|---|---|---|
| left alone | 4, 14 | 4, 19 |
| written new, with a snapshot's rests; and again later | 6, 23; 5, 16 | 43, 141; 139, 242 |
| overwritten, with those rests | 4, 12 | 14, 36 |
| removed | **171, 172** | **664, 677** |
| cut short by 4 MiB at a time | 7, 11 | 14, 20 |

So we built "store: give an old snapshot's blocks back a few at a time". Run next on the traced machine, it stalled in the same two waves, and worse:
up to 839 ms, with 12 view changes and 1,827 fares given up, against none. That worst span came before any removal, and its cores waited three times as long for the host's, so the change is probably not to blame.
But it showed no gain, for a thread and a lock against backups, and was reverted. It may pay on a disk that discards as slowly as the small program's did.

## What binds

84 states of about 330 MB every 70 s are 400 MB/s, and with the logs 650. One validator needs 8 MB/s of that, so a server with a few of them is far from this limit.
None of these was tried:

| Option | On paper |
|---|---|
| stagger over the whole interval, or hold each save to 5 MB/s | an even 650 MB/s, which is still above this disk's slow spells. Slow saves also keep more pages twice, and lengthen the log that a restart replays |
| save a third as often | 380 MB/s, for three times the replay |
| [save only the changed accounts](quick-restarts.md#how-often-to-save) | 380 MB/s with no longer a replay. It removes the cause, and needs a new stored format |

## A restart at the longest log

**Under 3 s is not shown.** One shard of 6,250,000 wallets took 4,167 fares a second, on cores and a disk that it shared with builds. Its latest first snapshot began after 73 s and a save took 5 to 14,
so the longest log is about 80 to 90 s. After each follower's first snapshot, a folder named `snapshot-unfinished` made its later ones fail. Five were then killed in turn, and started a second later.
The build had the reverted change, which never ran for them. Both runs passed the checker.

| Cores busy with other work | A save, s | Seconds of log | Seconds to a vote |
|---|---|---|---|
| 19 | 5 or 6 | 55, 65, 68, 70, 70 | 2.1, 1.9, 2.4, 2.2, 2.7 |
| 23 | 11 to 14 | 79, 80, 83, 100, 122 | 7.4, 7.2, 6.9, 8.2, 8.6 |

The second run's saves and fares' p99 took twice as long too, and half as much log again added only a fifth. So we lay most of the gap to the machine. Its largest validator had 550 MB.
