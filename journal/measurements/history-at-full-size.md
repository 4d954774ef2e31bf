# History at full size

The [index's ten minutes](../decisions/index-engine.md#the-result) were run before the analysts' views existed, and missed two targets narrowly: 2.01 s for a million lines of a statement, and 20.2 ms for a rider's page beside it.
[The benchmark](../../benchmarks/history.py) now writes the views, and asks for one statement after another through the second half of the run, with a pause as long as each took.

Its blocks come from files. They are verified, recorded, executed and indexed by the archive's library, but cross no link, and no day closes. The statement's reader shares the archive's eight cores, which a gateway would not.

## Ten minutes at 100,000 a second

48 shards and 60 million fares, on eight cores of an idle EPYC without IFMA, with `--profile measure`. The kernel's cache of the index was dropped each second.

| One run each | Target | `83be276d` | `510c8395`, which syncs Parquet files as they grow |
|---|---|---|---|
| fares a second, in the worst sixth | 100,000 | 99,751 | 99,819 |
| index with its recent Parquet files; peak of memory, GB | several times | 39; 5.1 | 39; 4.4 |
| CPU a fare, with the questions, µs | under 80 | 53 | 51 |
| written a fare, bytes | | 2,142 | 2,104 |
| a fare can be found: p99; longest, s | 2 | 0.60; 2.6 | 0.21; 0.52 |
| a rider's last 20: p50; p99; longest, ms | 20 | 3.6; 15.9; 168 | 3.3; 12.5; 83 |
| the same beside a statement | 20 | 4.9; **272**; 1,631 | 3.9; 17.1; 44 |
| statements of 10 to 20 million lines, s a million | 2 | 1.04 to **2.07** | 0.89 to 1.48 |
| a pass of the views, at most, s | | 35 | 21 |
| steal, s | | 4 | 0 |

The second run meets every target. It was on another host, and a calmer one, so not all of its gain is the change's. The worst sixth is the first, which holds the start.
In six runs of 6 s just before it, the first statement, of about 40,000 lines, twice took over 2 s a million: 86 ms at most.

In the first run, one stall of 1.6 s would hold up 80 of the 7,728 pages, which is enough for that p99. It was not traced, but two causes of such stalls were found on another machine:

| A disk with a reader | Its longest read, ms |
|---|---|
| 640 MB are synced at their end, as each file of the views was | 76, 83, 225 |
| synced each 4 MB, as they are now | 5, 7, 7 |
| 3.9 GB are deleted, as after a large merge, on ext4 with `discard`. Not mended | 115, once |

## Before and after

On the same machine, in turn, three runs of 42 s each. They end before the views have anything to write. The third pair had 3 s and 1 s of steal.

| At 100,000 a second | `46ac63ea` | `83be276d` |
|---|---|---|
| a statement, s a million: each run's median | 1.7, 1.7, 2.5 | 1.3, 1.2, 1.4 |
| each run's worst | 2.48, 1.87, 2.67 | 1.51, 1.47, 1.81 |
| a rider's page, p99, ms | 14.1, 12.4, 14.5 | 10.1, 8.5, 12.4 |
| beside a statement | 16.6, 11.9, 14.5 | 11.0, 11.3, 11.6 |
| µs a fare | 50, 45, 53 | 46, 46, 51 |

With all fares waiting, ours took 156,700, 156,700 and 160,900 a second, of 9 million. Between those runs `054f3004` on PostgreSQL took 41,600, 44,600 and 36,400, of 1.2 million. Our worst is 3.5 times its best.

**The aim was half, and under load it is three quarters.** A line costs about 3.5 µs of CPU, down from 5.1. The writers and the views leave under three cores, so the limit is 1.2 to 1.3 s a million, and we are near it.
Of what is left, an address as text is 15%, copies of memory are 12%, and the transfer's hash is 5%. An address's checksum alone takes the library 0.39 µs of its 0.45. A table would be quicker, but is a second bech32.

| Through each interface, on eight busy Xeon cores, with no writer | `46ac63ea` | Now |
|---|---|---|
| 2.6 million lines, by the command, s | 3.2 to 3.3 | 1.4 to 1.9 |
| by a gateway | 3.4 | 1.8 to 2.3, and once 6.6 |
| by the TypeScript SDK; the Python SDK, once each | | 41; 60 |
| about 20 lines, median of 30, ms: command; gateway; Python; TypeScript | 12; 2.1; 2.5 | 11 to 13; 2.1 to 2.5; 2.1 to 2.9; 3.9 |
| a page of about 20 movements | 11; 1.6; 1.7 | 10 to 12; 1.4 to 2.5; 1.5 to 2.5; 2.5 |
| 10,000 events of 48 shards from a gateway, with the validators down, s | 1.08 to 1.11 | 0.06 to 0.07 |
| 219,878 events from an earlier release's files, by the command, s | 69 | 2.0 to 2.7 |

Both builds gave the same bytes for the large statement and its totals, as CSV and as JSON, and the same events. **The SDKs take 16 and 23 s a million,** in making an object of each line. That is left as it is.

## What changed

The runs of single changes were on a machine with up to 25% steal, one each, so only the counts and the large differences are sure.

| Change | By itself |
|---|---|
| A statement is cut by the runs of its account's sums. Only where there are none is it read twice | no line of a busy account is read on one thread |
| A line is written straight into its buffer, with no strings and no `csv` | those were about a fifth of a line's CPU |
| Pieces of 4,096 lines, for 2,048. Each must find its place among the transfers from 48 shards, which took 2.5 ms | 0.87 to 0.82 s a million, with no writer. 8,192 gave 0.75, but doubles a download's memory again |
| A reader does not wait for another that is reading the same block | neighbouring pieces had slept for up to two thirds of a scan. Not timed apart |
| A page and its read token are one question | three round trips for six, with the next |
| The token takes its causes (Q5) from each shard's last block, which every question has, and reads no anchor | one wait for the disk in place of two. It may name a later directory than it must, as a balance's does |
| Merges and sorts compare a key's first 16 bytes as a number | `memcmp` went from 8.5% of the busy time to 2.7% |
| A long token of events is shortened by the archive's own heights | the row of 10,000 events above. The newest credits, which have not landed, still need the validators |
| An earlier release's transfers are also indexed by block, when the index is made | the last row above. It costs 105 bytes of index and 3.5 µs of migration a fare |

**Wrong guesses.** That a rider's tail was the wait for a core: a trace of each slow request showed mostly the disk. That a scan would gain by [reading ahead](../trials/index-read-ahead.patch): it gained nothing. That four threads would do for a statement: they took 1.3 to 1.6 s a million, where eight took 1.0 to 1.4.

## Power cuts

[A trial](../trials/archive_power_cuts.py) gives an archive an ext4 disk of its own, and goes on from a copy of what that disk had been sent. Partitions close every 400 fares, so files are flushed and exported all the time.
Validators keep no block that the archive has signed for. The independent judge then holds every feed and look-up to the clients' record.

| | Cuts | That lost bytes | Full disks | Fares paid | |
|---|---|---|---|---|---|
| seed 1 | 32 | 30 | 2 | 20,737 | passed |
| seed 2, with some longer pauses | 21 | 19 | 2 | 26,442 | passed |
| a control, in which `fsync` does nothing | 7 | 3 | | 4,526 | failed: blocks were gone |

No index had to be made again. The trial does not drop what a disk holds in its own cache, and needs root, so it is not among the tests.

**Validators free their logs in time.** With two archives on default settings, 3,009 files of log went 64 s after they began at the median, and 79 s at most.
