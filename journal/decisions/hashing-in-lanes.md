# Executing a block: hashes in lanes, and fewer cold misses

**The problem.** Execution, hashing, encoding and allocation took about 120 of the validators' 391 µs a fare. No hash, root or stored
byte could change. In a profile of 4 shards, SHA-256 was 10% of all the time, walking the accounts' tree 7%, the allocator and `memmove` 5%,
and encoding about 1%.

**The roofline, on paper.** With 48 shards and 37 fares a block, a fare costs each validator about 90 blocks of SHA-256: 50 for two
accounts' pages and ways up the tree, 19 for its stream and link, and the rest for ids, records, the body and the block's own books.
The format fixes nearly all of them. That is 5.5 µs one by one, and 2.3 in full lanes. With some 50 cache lines fetched side by side,
the floor is about 3 µs. We went from 17 to 13.

## How to hash

Nanoseconds for a block of input, on a Xeon with AVX-512 whose other threads were busy. Medians of two runs.

| | |
|---|---|
| SHA instructions | 65, 68 |
| the same, two, three or four messages interleaved | 57 to 74 |
| **sixteen lanes of AVX-512** | 25, 20 |

Interleaving gains nothing on this processor, and was dropped. It may on one without AVX-512, of which we had none at hand.

Lanes need many hashes that do not depend on each other. So sealing first notes every hash in a `Plan`, which then works them out a level
at a time. The accounts, the streams' roots and the links' tree share one plan. A batch with too few for the lanes goes one by one, as
all do on other processors. The one unsafe part is `lanes/src/sha256.rs`, which seeded tests hold to the one-by-one hash.

**What failed first.** The first plan had a list for each level, sorted its pages by length and padded each node afresh. That cost nearly all
that the lanes saved: 4,250 samples against 4,540. An earlier trial had ended there. It pays with one array of jobs, a linked list for each
level and each length of page, and nodes that are padded once.

## Each change by itself

`rush_hour` with switches that were not kept. One process drew a variant at random for each block, and flushed its caches before each.
Median µs to execute and finalize a fare, at one validator; built with `--profile measure`.

| | 37 fares a block | 6 |
|---|---|---|
| all | 12.8 | 32.9 |
| without the lanes | + 2.5 | + 0.8 |
| without prefetching (accounts, peers, frontiers, backlogs, the payees' cache, the memory's index) | + 1.7 | + 2.3 |
| without keeping the balances that looking ahead has found | + 0.4 | + 1.2 |
| with the links' tree hashed afresh | + 0.4 | + 0.5 |
| with each place hashed again | + 0.2 | + 0.3 |
| without all five | + 5.3 | + 3.5 |

The last row is not the old code, which read ahead by plain loads and had no plan to pay for. Two changes had no switch: the buckets' 14
levels are now two tiers of arrays, and a credit's hash is kept for the backlog.

## Old against new

`rush_hour`, both at once on one core. They end on the same block.

| µs a fare | Before | After |
|---|---|---|
| 37 fares a block, caches flushed | 17.3 | 13.1 |
| 37, as the last block left them | 12.5 | 9.5 |
| 6, as the last block left them | 19.4, 21.7 | 17.7, 20.2 |
| **6, flushed** | 30.0, 34.2 | **33.7, 38.2** |

**Small blocks with wholly cold caches lost 12%.** Ten accounts fill no lanes, and still pay for the plan. We guess that the larger code costs
the rest, and have not shown it. A release build may differ.

Two lab networks side by side, with 625,000 wallets and 1,250 fares a second for each shard, and blocks set 30 ms apart. The machine was
badly overloaded, so only the ratios count.

| Shards | Blocks | µs a fare, before | after | Ratio |
|---|---|---|---|---|
| 2 | 669, 656 | 475 | 431 | 0.91 |
| 2 | 658, 665 | 575 | 548 | 0.95 |
| 4 | 614, 604 | 426 | 394 | 0.92 |
| 4 | 764, 977 | 349 | 369 | 1.06 |
| 4 | 564, 944 | 314 | 337 | 1.07 |

In the last two the new build made far more blocks than the old, which was starved, so they compare little. Two runs of one shard with
blocks set 5 ms apart gave 0.96 and 0.94, but the machine let them come only every 20 ms. The simulator's traces of every message, for
seeds 0 to 11, are the same before and after.

## Memory

A validator's peak was its start, when it held the whole file of opening balances beside the ledger. It now reads 512 accounts at a time.
The peaks of 4 shards went from 2.5 GB to 2.1 or 2.2. Under load a validator has about 2 MB more than before (68 against 66), and we have not found where.

## Not taken

- **A flat index beside the tree.** A change must walk to its page anyway, to hash the way back. An index would add memory and a miss.
- **A block's wire bytes, kept for its hash and the log.** All encoding and decoding together is 6 to 9 µs a fare, and the copy would be held for as long as the block.
- **One batch for a leader's signatures.** A follower has one already, with the leader's own. The leader checks each slice apart, so that a false one spoils nothing else.
- **A quicker payee check,** by a Jacobi symbol. Its square roots are about 7 µs a fare in a run of 16 s, but only until each merchant is in the cache.

**What is left.** Each changed account is still walked to three times. A block's books and counts are 63 blocks of SHA-256 in series,
however few its fares. A stream's inner nodes are hashed once in execution and again in the backlog (about 1.4 µs a fare, for all seven).

**A wrong guess.** Lanes are three times quicker, so we expected a third of the hashing to be left. About two thirds is.

## An independent review

It read the lanes, the plan, the tiers, the kept balances and the reading of the opening file, and found nothing to mend. A kept balance cannot go stale: it lives in one block's own version,
never overwrites a change, and is dropped before any bucket moves. A vacant subtree is told by a hash that is known to be zero, and one that is only planned is never taken for known.
The lanes had been held to our own one-by-one hash, at random lengths. A test now holds them to `sha2` itself, at every length up to six blocks. It reaches them only on a processor that has them.
