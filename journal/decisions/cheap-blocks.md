# Cheap blocks: what a block's path can give

**The problem.** Packed rush hour is short of processors. Earlier trials laid 55% of the validators' time to blocks, slices and wake-ups, and hoped that a new path for
blocks would halve the cost of a fare. **It does not. What is below gives 0.94 of the old cost, or 0.86 in the guided release, and the aim of half is missed.**

## Where the time goes

Call graphs of `728cd815`: 8 shards at 1,250 fares a second each, two gateways, round trips of 20 ms, blocks 30 ms apart, logs in memory, AVX2 forced on a Zen 5.
A fare took 327 µs. Followers had 68% of that, and a leader cost 2.8 followers.

| % of its own time | Follower | Leader |
|---|---|---|
| verifying signatures | 32 | 17 |
| executing, hashing and finalizing | 23 | 10 |
| admitting fares, and receipts | | 11 |
| sleeping and waking | 9 | 17 |
| sending and receiving, with TLS | 10 | 19 |
| the log, without a device | 5 | 2 |
| decoding a block, encoding it again, and hashing its body | 3 | |
| signing | 2 | 1 |
| the rest, of which no function has 1% | 16 | 23 |

With its log in memory a follower slept about four times for each block. One of those is the lab's, which holds the vote back for half a round trip. With a real disk it slept eight times, and now six.

**The roofline.** A fare takes 9.7 checks of signatures: seven of its own, and 2.7 for slices, certificates and proposals. With AVX2 those are 28% of the whole, in kernels
that are within a quarter of [their own limit](sums.md#the-roofline). Execution is 19%. A block cannot take less than one packet each way and one durable write for each follower:
we estimate 15% more. So with these formats and rules the floor is about 0.6, before any bookkeeping. Half needs fewer checks, or a cheaper state.

**A wrong guess:** that a follower hands a block from thread to thread, and copies it often. It already has one thread, reads a proposal in one call, checks it in one batch
and answers in one packet. Working on the wire bytes in place could save the row of 3% at most, so it was not built.

## Each change by itself

Four networks of 8 shards ran at once on a 32-core EPYC with a real disk, each with four gateways and blocks 30 ms apart. They were one program (`--profile measure`) with switches.
Each figure is one pair, and good to about one point. Every run passed the checker.

| Change | µs a fare | Gain | |
|---|---|---|---|
| An append's three writes go together | 398 → 384 | 3.5% | kept |
| A leader sleeps through fares | 403 → 398 | 1.2% | kept. See below for the lab's part |
| Those two | 397 → 377 | 5% | |
| No request for credits that are in flight | 286 → 281, on the virtual clock with 16 shards | 1.9% | kept |
| [The allocator's stacks](warm-blocks.md), measured again | 392 → 384 | 2% | they stay: this agrees with the earlier 3% |
| A [guided build](../measurements/profile-guided.md#in-the-release), in three pairs of release builds | 374 → 340; 393 → 357; 381 → 348 | 9% | kept: `make dist` ships it |
| Slices that are asked for wait for the next block | 286.4 → 286.0, virtual | 0.1% | lost: the p99 of reads rose from 117 to 134 ms. [Patch](../trials/gathered-hurrying.patch) |
| Two hashes at once with the SHA instructions | 377 → 375 | 0.5% | lost: not worth 90 lines of unsafe code. [Patch](../trials/two-hashes.patch) |
| Never lending a sync to its thread | 375 → 377 | none | |
| Lending it whenever the loop is due within 12 ms, as a wrapped leader is | 342 → 355 | −4% | lost |
| An allocator that never purges | 342 → 338; 335 → 333 | 1% | lost: 4 to 7% more memory |
| Huge pages for all of the heap | 342 → 334; 335 → 330 | 2% | lost: a quarter more memory |
| Zeros in place of reserved pages, and a clean file's sync | 335 → 331 | 1% | lost, [as below](#one-write). A sync took 2.4 / 6.7 ms for 3.1 / 7.8 |

The last four were on the guided release, with [these switches](../trials/block-switches.patch). The hashes looked twice as quick, 25 ns a block for 49, against our own kernel with one lane idle. Against the library, whose messages the processor already overlaps, it was 27 for 35.

## All together

Release builds, as three networks of 10 shards at once on a 32-core EPYC without IFMA, for 15 s. `86fa36b7` is the last release with a newer lab. The new builds also had that day's work on accounts,
snapshots and gateways, but not the new pacer. The host withheld up to two cores in the second and third runs.

| | `86fa36b7` | Now | Now, guided |
|---|---|---|---|
| validators' µs a fare | 400, 415, 403 | 374, 393, 381 | 340, 357, 348 |
| gateways' µs a fare | 120, 127, 122 | 134, 141, 136 | 119, 126, 121 |
| p99, ms | 94, 164, 281 | 92, 111, 116 | 91, 108, 107 |

We did not find why the gateways cost more. **Packed rush hour still misses 100 ms.** With 12 gateways, 4,800,000 wallets and 12 s, one guided run had p50 133 and p99 525, at 282 µs a fare and 27 busy cores.
Its syncs took 4 / 27 ms. With the clean file's sync one run had 116 and 339, and with lent syncs, on a disturbed host, 469 and 984.
Earlier that day and with `--profile measure`, p99 was 2,832 and never without these changes, and 4,261, 2,869 and, over zeros, 1,565 with them. Those runs were overloaded, and show little.

## A leader that sleeps

A leader rested only while no block was in flight, which in rush hour is never. So each fare woke it. Now it sleeps in `ppoll` on its committee's sockets alone, for up to 12 ms,
whenever it has fares for its next block. On the virtual clock a fare takes 0.77 turns for 1.70, and 7% less time, with the same waits.

- **Why not a tick of 4 ms,** which an earlier trial had? It reads votes late. That lengthens every fare, and the pacer takes it for congestion: 18 times a delay of 2 ms is a whole interval.
- **Reads pay.** They share the fares' connections. Their median went from 21 to 30 ms on the virtual clock, and their p99 from 117 to 132.
- **The lab shows less of the gain, and a loss that is not there.** Its wrapper delays an input from when it is read, so it lets a leader sleep for only 3 ms, and a fare waits about 1 ms longer.
  There a leader woke 620 times a second for 1,130, and in that one pair took the same time. A leader on a full machine also finds several fares whenever it gets a core.

## One write

The plan was one synchronous write for each batch, without the end mark and `last-begun`. **That cannot keep what the tests show.** They harm the log alone, after a power cut, and demand that the
last batch comes back or is missed. They harm the end mark alone, and demand that nothing is lost. A file from which the last write is gone holds the bytes of a power cut just before that write.
So two files must each have every batch before its vote leaves, and that is two writes. The muster would take such a disk for an old one, and five of them can fork a shard.

But what costs is the sleeps, since each ends with a wait for a processor. [`appends.c`](../trials/appends.c) makes only the system calls, for 336 logs that each append 16 KiB every 30 ms,
beside work that fills 70% of 32 cores. The disk is virtual, with ext4 and no journal. Three runs on a calm host, in a random order. Times are p50 / p99 in ms, and the kernel's µs are the whole machine's, with the trial's own clock.

| Way | Sleeps | Runs | Kernel |
|---|---|---|---|
| three writes in turn, and a sync (`d3df-`, as before) | 5 | 5.2 / 14; 4.1 / 13; 3.8 / 11 | 295 to 317 |
| the same over zeros (`d3dfz`) | 5 | 4.4 / 29; 5.5 / 35; 3.2 / 10 | 280 to 304 |
| **three at once by io_uring, and a sync (`u3dfz`)** | 3 | 1.5 / 6.9; 1.4 / 6.9; 1.4 / 6.8 | 244 to 251 |
| one synchronous write, and no mark (`s1d-z`) | 3 | 0.9 / 6.1; 0.9 / 5.9; 0.8 / 5.2 | 219 to 239 |
| two in turn, `last-begun` cached, and a clean file's sync (`d3bcz`) | 3 | 1.1 / 6.9; 1.0 / 6.3; 0.8 / 6.3 | 231 to 243 |
| three at once, and a clean file's sync (`u3dcz`) | 2 | 0.8 / 6.5; 0.6 / 5.0; 0.8 / 6.6 | 222 to 243 |
| one write, and a clean file's sync (`d1dcz`) | 2 | 0.5 / 4.7; 0.5 / 4.9; 0.4 / 4.6 | 196 to 221 |

On a host that withheld time, in a fixed order and with reserved pages, the medians were 30, 14 and 11 as before; 14, 12 and 2.7 with io_uring; and 16, 9.6 and 6.2 with one write.
Writes through the page cache, begun together by `sync_file_range`, took 40 to 51.

So the ring has most of the gain of one write, and gives nothing up. In the networks above, which fill three quarters of the machine, it took a sync from 2.8 / 10.2 ms to 2.3 / 9.3.

- **The third sleep** is the inode, which ext4 without a journal writes in each sync. Syncing a clean file sends only the flush. We did not take that: every vote would rest on a flush that nothing promises.
- **The files and their bytes are the same.** Only the order of `last-begun` is new: it may now land after its batch. It says only that all earlier batches were synced, which is true before any of the
  three is begun. A crash that keeps the batch without it leaves what a power cut always could. The disk in memory now takes all three in any order.
- **A write in a ring can outlive its process,** and so the folder's lock. It could then land on what the next process has written there. But the kernel keeps its file open until it ends. So each such file
  is locked, and a start waits for those locks. A test holds such a file open; no real write was stalled to see it.
- **Where io_uring is refused,** as by containers' default profiles, the writes go in turn as before. The test that kills a validator between two writes runs that way, since a ring leaves no such moment.
- [Linux AIO lost earlier](one-sync.md#the-contenders) because a killed process closed its sockets late. With a ring that took 0.2 to 0.3 ms in five trials, and 0.1 to 0.2 without.

## Not built: five of the seven check each signature

On paper it saves a third of the followers' checks: 6% of the whole with AVX2, and half of that with IFMA. Two followers would vote for a block without checking a signature. With three liars that makes five votes, so forging a
payment would take three where it [now takes five](every-signature.md). And a view's start could hold a forgery with honest votes, which S5 would then have to drop. That is the kind of rule which once made a forged payment final.

## What is left

- Slices and their certificates are 28% of the checks. Fewer would make credits slower, and they miss their target already.
- The lab's wrapper wakes a follower a second time for each block. No real network does.
- An event loop of our own in place of tokio's, and TLS without its copies, are 2 to 3% each on paper.
