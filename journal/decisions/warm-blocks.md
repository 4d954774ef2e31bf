# Warm blocks: the allocator, and the savings that were tried with it

**The problem.** Packed rush hour took 26.4 of 32 cores, against an aim of 22, and a fare 0.57 to 0.73 of what it cost at `6ab2237`, against half.
**What follows takes off 3 to 7%, and meets neither.**

## Where it goes

Call graphs of the release build of `b925749`: 5 shards on four cores of a Xeon with IFMA, 1,250 fares a second each, 20 ms round trips, about 50 fares a block, 21,000 samples.

| % of the validators' time | | Within those | |
|---|---|---|---|
| executing, hashing and finalizing | 27 | the allocator | 7.7 |
| verifying signatures | 19 | `memmove` | 3.8 |
| sockets and TLS | 13 | page faults | 1.2 |
| the log and its sync | 12 | decoding | 1.9 |
| waiting and waking | 7 | encoding a block for the log | 0.8 |
| signing | 2 | hashing its body | 0.9 |
| all else | 20 | `Arc::make_mut` | 0.5 |
| | | the proofs of slices | 1 |

So a block's wire bytes, if kept, could save about 1%, and `make_mut` half of that. A leader costs 2.6 followers. A profile of 48 shards, of which three had the whole load, overloaded
the shared machine, and shows nothing that we trust.

## How it was measured

Two networks side by side are good to a few percent on this host, which is more than most changes gain. Followers of one shard with different builds were no better: the seat alone moved the cost by 4%.

So each trial went behind a bit of a mapped file ("lab: try nine savings behind switches that change during a run", and the commit after it). Every half second, each of 28 validators was given new bits at random, and its
processor time was read. A regression of the logarithm on the bits, with a term for each process and one for each shard in each half second, then gives every change's gain by itself from one run of 45 s.
The load was 4 shards on four cores, as above, with blocks 35 ms apart and `--profile measure`. Every run passed the checker. It cannot see what a change spares *other* processes, such as room in a cache.

Percent of CPU. The standard error is 0.3 for followers and 0.6 for leaders. A second figure is from a run with AVX2 forced, and disks in memory.

| | Followers | Leaders |
|---|---|---|
| **Kept** | | |
| the last freed blocks are handed out first | −3.6, −2.8 | −3.8, −2.1 |
| and their first kilobyte is prefetched (on for half of the time) | −0.6, −0.3 | −0.7, −0.5 |
| [secret weights](secret-weights.md) | −2.1, −4.4 | −0.8, −1.1 |
| a turn's frames are written once, and not copied for each link | 0.0, −0.3 | −1.3, −1.7 |
| SHA-512 written without rotations, which AVX2 lacks (\*) | −1.0 | +1.3 |
| **Lost** | | |
| exact buffers for the log's records and batches | 0.0, −0.1 | 0.0, +1.1 |
| a tier unsealed without branches, and planned without growing a queue | 0.0, +0.4 | 0.0, +1.1 |
| a plan of hashes that runs at 12 KiB, not 60 | +1.4, +1.2 | +0.6, −0.1 |
| at 200 KiB | +0.4 | +0.3 |
| lanes from five hashes on, not seven | 0.0 | −0.5 |
| prefetching the verifier's tables before they are written | −0.3, −0.3 | +0.1, −1.0 |
| no tables for the committee's keys, since they are cold | +0.4 | +1.4 |
| stacks of 127 small blocks, not 15 | −0.1 | −0.7 |
| prefetching 4 KiB of a block | +0.6 | 0.0 |
| prefetching mimalloc's blocks too | +0.2 | −0.6 |
| one class for each doubling above 1 KiB | −0.3 | −0.9 |
| prefetching the validator's own fields as it wakes | +0.2 | +0.4 |
| or its stack | +0.1 | −0.2 |
| all prefetches to the second-level cache only | −0.4 | +0.4 |
| no stacks for blocks above 10 KiB (\*) | +0.8 | +0.9 |
| loading each count and hash on an account's way, besides prefetching them (\*) | −0.1 | −0.5 |
| prefetching only the start of each node on that way (\*) | 0.0 | −0.9 |
| never prefetching a line twice (\*) | −0.4 | −0.6 |
| **Left** | | |
| never lending a sync to [its thread](slow-syncs.md) | −1.1 | −0.7 |

(\*) With AVX2 forced, on 3 shards of 625,000 accounts ("lab: try five more savings behind the switches"). The error for leaders is 0.8. There, doing without the stacks cost 4.5 and 2.1.

The last would stall reads on a disk that is really slow. But a sync's time includes waiting for a core, so a crowded machine takes the dearer way: in the profile above, over half of the log's work was on that thread.

**A wrong verdict, put right.** [cold-pages.md](cold-pages.md) lists such a stack before mimalloc among what lost, by 2% in one pair. That was within its noise.

**A mistake of ours.** The first version asked mimalloc for new blocks with an alignment. It then adds room for that, and so gave the next size: a validator of 625,000 accounts had 54.7 MB of heap for 50.9.
With plain `mi_malloc` it has 50.8.

## All together

`b925749` and the new build, which also had that day's other work, as two networks of 2 shards on the same four cores, for 14 s with blocks set 30 ms apart. The last pair was overloaded.

| | Validators' µs a fare | Blocks | The gates' µs |
|---|---|---|---|
| IFMA | 413 → 392; 392 → 381 | 1,013 → 999; 883 → 934 | 62 → 65; 58 → 58 |
| AVX2, forced | 457 → 426; 418 → 398 | 917 → 929; 612 → 637 | 62 → 63; 60 → 61 |

**The paying side gained nothing.** Neither a gateway nor packed rush hour was measured.

## By other methods

These cannot be switched while a process runs ("lab: try other allocators, and code that fills its huge pages"). Followers of the same shards ran them, which is good to about 2%.

| | CPU | |
|---|---|---|
| glibc's allocator, with huge pages | −2.6, −3.3, −3.9% | 18 MB of heap for 25. The stacks gained 0, 3.7 and 1.8% in those runs. It needs variables of the environment |
| the first and last 2 MiB of the code in huge pages too | +1.3, −3.7, −0.5, −2.1% | not clear enough for assembly that pads the program |
| huge pages for all of the heap, never purged | +7%, in an overloaded run | 70 MB for 29 |
| gates that send every 4 ms, not 1 | a leader costs 2.61 followers for 2.74, and the gates a seventh less | the median wait rose by 3 ms |

**A surprise.** Five followers that ran another file of nearly the same program cost 23% more than the thirty that shared one. With the numbers even, the difference was gone. So fetching code is a large part of the cost,
and two builds compare only if as many processes run each.

## Memory

The lab adds up the validators' peaks, and each of those counts the program's 15 MB, which the machine holds once. Reports now have `closing_pss_bytes` too, and the scorecard shows both.
In the last run above, 21 validators had 882 MB by the one and 509 by the other.
