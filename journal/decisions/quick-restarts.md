# Restarting with millions of wallets

**The problem.** A shard of 6,250,000 wallets took up to 13 s to restart: it executed its log in full, and `deploy` saved a snapshot every 256 MiB. Every start also read
and decoded the gigabyte of log that is retained. An empty disk loaded the opening balances, and then fetched every block that its peers had.
The aims were a vote in 3 s, or 8 from an empty disk, in 600 MB. **The last two are met on cores without builds. The first is met in one run, with under half of the longest log.**

All figures are single runs of `--profile measure` on a virtual machine of 32 cores, at a load of 35 to 180. Most ran on four cores without builds, whose speed still varied twofold.
Only figures in one row or column compare. The network had one shard, so no credits were replayed.

## The roofline

| | Work | At best |
|---|---|---|
| read a snapshot | 290 MB, at 680 MB/s here | 0.43 s |
| hash it | two blocks of SHA-256 an account | 0.4 to 0.7 s of one core. With decoding and sorting it takes about 1.7, and divides by buckets |
| replay a fare | 12 blocks of SHA-256, and some ten misses in the cache that can overlap | about 2 µs, on paper. It cannot be divided, since balances depend on the order |
| hash what changed, once | half the pages | about 0.3 s |

So 3 s leave room for some 800,000 fares at best. We reach about 4 µs a fare, and load the snapshot in 0.7 s.

## Each change by itself

Seconds until a validator has loaded one disk, with a snapshot and about 340,000 fares after it. Each row adds to the one above.

| | Two runs | Three on a slower host |
|---|---|---|
| before | 4.1, 3.6 | 8.0, 6.9, 5.4 |
| skim the log, on one core | 3.2, 3.3 | |
| three more threads | 2.3, 2.2 | 2.6, 3.0, 2.5 |

- **Skimming.** Blocks in a validator's own log are [skimmed](catching-up.md), and the state is hashed once, at the end. If that root or a held block's differs from its header, the start
  begins again and executes every block, as before. So a fault in skimming costs time, and cannot keep seven validators down.
- **A wrong guess:** that only rare blocks could not be skimmed. Governance acknowledges a shard's marks (R9) all the time, and each such slice had the state hashed. With them, the last row was 3.6 and 2.5.
- **Threads.** Pieces of a snapshot or an opening are decoded and hashed ahead, and checked against the root in their turn. States under 48 MiB use none.
- **Retained log is not read.** A batch now claims only what is needed and 8 MiB more, so the claim shows a start where to begin. Of an older segment it reads one page, and a peer's read finds its place by bisection.
  There is no new file or write, and earlier builds read such a log whole. A test counts the pages; the saving, 1.6 s a gigabyte at this disk's speed, is worked out. Damage there is no longer warned of.
- **The blocks that a load has missed** came at a straggler's pace, in 1.0 to 1.8 s. A byte of them for each account now comes without rests: 0.3 to 0.5 s.
- **Rests** of a load are 1 s in all, and were 4. A load on several threads takes none, since they queue behind each other; the added threads run at `nice` 5 instead.
  Only the last run below has that.

## How often to save

A snapshot follows 64 MiB of log, whatever larger `snapshot_every_bytes` a folder has, but only once a minute. Faster shards would mostly write the memory of M3 again.
**That costs bytes:** 290 MB for about 300,000 fares is nearly 1 KB a fare in each validator, four times as much as at 256 MiB, beside about 0.6 KB of log. At 2,100 fares a second it is 2 MB/s.

| Not built | Why |
|---|---|
| snapshots of the changed buckets | 300,000 fares change every bucket, and four pages in ten |
| snapshots of the changed accounts | on paper a third of the bytes, since each repeats 21 to 42 MB of M3. Retention, backups and going back would all have to know of them. It is the next step |
| loading lazily | a validator would vote before its root is checked |
| an index file for old segments | a new durable write, for what the claim already says |

## An empty disk

It skips an opening of a million accounts or more, and keeps up to twelve parts in flight: four gave 50 MB/s at a round trip of 20 ms. It rests for 3 s at most while it fetches, where
290 MB could have had 116 s. It saves that snapshot with half a second of rests, since its votes wait. These were not timed apart. Before, it had not voted after 19 s.
An audit keeps as many parts in flight: 4.5 s in place of 28.

## Under load

One shard, with 20 ms round trips; its 14 validators and the lab share the cores. Every run passed the checker.

| Cores; fares a second | Seconds to a vote: intact | empty | Largest, MB | Worst p99 in 5 s |
|---|---|---|---|---|
| 4; 4,200 for 82 s | 2.5, 3.2, 3.8 | 6.8 | 512 | 92 ms |
| 4; 2,100 for 114 s | 2.9, 3.7, 3.6, 3.6 | 6.4 | 460 | 140 ms, at a restart; 103 before any |
| shared with builds, at a load of 80; 2,100 for 360 s | 2.4 to 17 | 10.9 | 568 | 1.3% of fares were refused |
| 4; 2,100 for 66 s, without rests | 1.4, 1.9, 1.4 | | | 242 fares were refused |

The last run had stalls of 200 to 700 ms throughout, also while nothing was loading, and the machine's disk was under pressure. So what a load without rests costs riders is not known.

## Early snapshots while the archives are away

An independent review found a cost that we had not counted: every snapshot stays until the archives have passed a later one (N3). At 290 MB after each 64 MiB of log,
a disk fills 5.3 times as fast as the log grows, against 2.1 times with one every 256 MiB. That is arithmetic, not a measurement. Fares are refused once it is full.
So no snapshot comes early while four are kept. A restart during such an outage replays up to 256 MiB again.

## What is left

- **Memory is not shown to be flat.** In the long run the largest validator had 432 MB before any snapshot, 538 at 225 s and 568 at the end. A slow save keeps old pages alive for longer.
  [Longer runs](../measurements/large-shards.md) led to a mend, and ended at 533.
- A validator that is too far behind for blocks holds two states while it fetches a snapshot.
- A start reads all the log that an archive still lacks.
- Above about 5,000 fares a second, a minute's log takes longer than 3 s to replay.
