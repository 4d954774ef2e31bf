# Executing a block: what a cold page costs

**The problem.** After [hashing in lanes](hashing-in-lanes.md), executing, hashing, copying and allocating still took over a third of the
validators' time in a profile of all of rush hour, and their memory was 24 GB. The aim was half that time, and 20 GB. No hash, root or stored
byte could change. **We missed both.** A block executes about a tenth sooner, and huge pages for the code save about 5% of a whole validator.

Every figure is from a virtual Xeon with AVX-512 that other work kept overloaded, built with `--profile measure`. Only figures that were
taken at the same time compare, and each is one run.

## The roofline

Nanoseconds for each of 256 reads at random in 2 GB:

| | 4 KiB pages | Huge pages |
|---|---|---|
| one after another | 561 | 324 |
| all prefetched first | 137 | 69 |
| the same, eight lines to a page | 24 | 13 |
| the first write to 4 KiB | 2,600 | 11,300 |

So what costs is the page, and not the line: a second line of a page takes 5 to 8 ns. A block of 37 fares changes about 60 accounts, on some
four pages each. On paper those misses take 45 µs. The hashing that the format fixes takes about 120. That is 4.5 µs a fare, against 13 measured.

## Each change by itself

`rush_hour`, with 48 streams. All variants followed the same blocks, at once on one core, and ended on the same hash. Median µs to execute and
finalize a fare. Each row adds to the one above.

| | 37 fares, flushed | not flushed | 6 fares, flushed | not flushed |
|---|---|---|---|---|
| before | 14.9 | 9.3 | 46.3 | 20.1 |
| flat streams | 14.1 | 9.1 | 45.1 | 20.0 |
| a kernel for nodes | 13.9 | 8.8 | 47.5 | 21.5 |
| cheaper look-ups | 13.5 | 8.6 | 45.6 | 20.1 |
| tiers by a loop | 4% less, in another run | 5% less | 40.9 | 18.6 |

The last row's small blocks also have the quicker check of new payees that came meanwhile, which may be all of their gain.

- **Flat streams.** Each peer had a counted allocation and a frontier, which a block copied if it sent there, and its backlog had a queue for
  each level. Now a block copies one array of links and one of peaks. A `Log` is one queue, with each node after its halves. The backlog is
  given the nodes that execution has hashed, and hashes nothing.
- **A kernel for nodes.** A node's second block holds one byte. So nodes need no padded copy and only one transposition. It does not help small blocks.
- **Cheaper look-ups.** A block's changes and ids are in tables under `foldhash`, in place of SipHash and a B-tree. The keys are SHA-256 digests,
  and the seed is random. A bucket's generation comes from a short list of runs, without the tree's lock.
- **Tiers by a loop.** The changed nodes of a tier are planned in one pass over a set of bits, in place of a recursion.
- **Proofs of records** come from trees that are hashed in lanes, and no proof hashes anything. This was not timed by itself. Proving was 1.1% of the profile.

## The code in huge pages

If the page is what costs, then 13 MB of code in small pages costs too, and each of 343 processes has page tables of its own. The programs are now
aligned to 2 MiB, and a validator asks the kernel to collapse its code. The pages stay in the page cache, shared by all.

Three networks ran side by side on four cores, each of 2 shards with 625,000 wallets and 600 or 800 fares a second for each, blocks set 30 ms apart.

| | µs a fare, small pages | huge | Blocks |
|---|---|---|---|
| first run | 850 | 801 | 751, 727 |
| second | 630 | 595 | 488, 524 |

It needs a kernel and a file system that give files huge pages: here Linux 7.3 and ext4. Elsewhere nothing changes. Much of the gain may overlap
that of a profile-guided build, which packs hot code together.

**It makes memory look larger.** The lab adds up the processes' peaks, and so counts the shared code 343 times: 15.7 MB of each validator's 70 before
this change, and 3.3 more after it. The machine holds it once.

**A wrong turn.** The first trial showed no gain. Its control was aligned too, and had been given huge pages without asking.

## Memory

mimalloc sets aside 512 KiB for each size of buffer above 10 KiB, and 4 MiB above 84 KiB. While the accounts load, that is in huge pages, and so resident.
So the opening leaves 75 bytes an account, and left 69 before the kernel for nodes; the tree itself has about 56. Small buffers brought that to 61
("ledger: read the opening balances with small buffers"). But a network's peaks under load stayed at 1,180 MB against 1,179, and we took it back.

## All together

In that last run, the build from before all this took 632 µs a fare for 383 blocks, and 1,125 MB. The new one took 565 µs for 419 blocks, and 1,179 MB.
It also had other work on signatures and pacing, so that is not this page's gain.

## What lost

| | Against | Result |
|---|---|---|
| **Slabs**: up to 256 accounts and their nodes in one array, without pointers ("ledger: keep the last levels of the tree in one array") | a page in each allocation | 4 to 9% slower in `rush_hour`, and 622 against 595 µs in a network. 2.8 MB less for each validator. With 160 accounts, 2% slower and no smaller |
| a Jacobi symbol by `crypto-bigint` ("protocol: tell a payee's point by a library's Jacobi symbol") | the square root, 4 to 6 µs | 8.9 µs |
| glibc's allocator | mimalloc, 436 µs and 1.2 GB | 481 µs, 1.0 GB |
| mimalloc without huge pages | the same | 464 µs, 1.1 GB |
| glibc's with huge pages | mimalloc, 467 µs and 1.2 GB | 457 µs, 1.0 GB. Only a variable of the environment turns them on, and gateways share the program |
| jemalloc with huge pages | the same | 464 µs, 1.2 GB |
| a list of the last freed blocks before mimalloc | 817 µs | 835 µs |
| glibc's for buffers above 10 KiB | 829 and 801 µs | 824 and 829 µs, and 3.4 MB less for each process. It needs an allocator of our own |

**Wrong guesses.** `make_mut` was 3% of the validators' time, and we suspected copying. Nearly all of its samples were on the load of the count, in a run that was
overloaded; in a calmer one it was 0.8%. And we expected slabs to halve the walks. They touch fewer pages, but their walk took as many samples as the pointers' had. We did not find out why.

## What is left

Hashing is a quarter of execution, and no other function has more than 5%. Flushing the caches adds 5 µs a fare, and we guess that it is the code and some 160 KB of buffers.
A block's wire bytes are still not kept: encoding it for the log and for its hash is about 1% of a validator. glibc's allocator with huge pages is the best lead for memory.
A remembered settlement still takes its whole size, for 90 s.

## An independent review

It read the log's index arithmetic, `Frontiers::with`, `Streams::take_sent`, `Tier::plan`, the kernel for nodes and the cached generations, and found no fault.
No hash table's order reaches the state: a block's ids are only looked up, and its changes are sorted before they are applied.
The cached generations had no test of their own, and now have one.
