# The engine of the archive's index

**The problem.** SQL cost 82 µs and 1,770 bytes a fare, and took 45,000 fares a second. The index is now derived from the [record](../../docs/archive.md), so it needs no
transactions, no replication and no synced commit. It needs sorted keys, batches that readers see whole, checksums, and fast scattered writes.

**The trial** ([source](../trials/engines/src/main.rs)). Ten million fares with the index's own keys and values, on eight cores, with 256 MB of cache and 128 MB of memtable. The kernel's cache of
the files was dropped every second, and a reader asked meanwhile. It is one run of each, on a busy machine with a shared disk, so only large differences count.

| | RocksDB | fjall | fjall's tree alone (`lsm-tree`) |
|---|---|---|---|
| fares a second | 105,000 | 54,000 | 118,000 |
| CPU for a fare | 28 µs | 44 µs | 37 µs |
| bytes written for a fare | 1,266 | 2,756 | 1,013, with no journal |
| on disk; peak of memory | 4.2; 0.7 GB | 5.0; 1.0 GB | 5.2; 2.1 GB |
| last 20 movements, p50; p99 | 3.3; 50 ms | 1.9; 94 ms | 2.6; 283 ms |
| an id, p50; p99 | 0.9; 15 ms | 0.2; 10 ms | 0.2; 7 ms |
| its build | 34 minutes of CPU, and libclang | 1 minute | less |

**Chosen first: fjall's tree.** RocksDB is the better engine by CPU, memory and tail. But a fresh machine lacks libclang, and every engineer and CI run would pay half an hour of CPU.
fjall as a whole inserts under one lock, which halves its rate. Its tree takes many writers at once, and we add what is missing in about 300 lines, in `index/tree.rs` and `index/journal.rs`:

- **A journal that is never synced.** A killed archive loses nothing, so readers of a stopped one see all. A power cut loses a suffix, which the record gives again.
- **Readers take a published version.** The tree's own look-ups share a lock with the sync of its list of tables. That is the likely cause of the 283 ms.
- **The checksum of that list is checked.** The tree writes it, and never reads it.

**The trial was too short.** After seven million real fares, [compactions fall behind](../bugs/archive/K50-rush-hour.md). Whether RocksDB's would is not known.

## Tiers, and an engine of our own

**The roofline.** At 100,000 a second, eight cores give a fare 80 µs. It makes six keys, about 1,000 bytes, and 570 once compressed. So the disk must take 57 MB a second, and 23 for the record.
Levels wrote each byte 4.6 times after only 22 million fares. With tiers of eight, ten minutes need a flush and two merges: about 190 MB a second in all. The run below wrote 202.

| 12 million fares, all waiting; eight Xeon cores, a shared disk, one run each | Fares a second | In the worst sixth | µs a fare | Peak of memory |
|---|---|---|---|---|
| `lsm-tree`, levels | under 80,000: it was stopped after 150 s | | | |
| `lsm-tree`, [tiers](../trials/index-tiers.patch) made of its `PullDown` and `MoveDown` | 125,000 | 108,000 | 53 | 5.7 GB |
| ours, before it left cores to readers | 193,000 | 172,000 | 37 | 4.1 GB |

Tiers alone are ten lines, and would probably have held 100,000. But they are not three times PostgreSQL, they rest on two more functions that the library has only for its tests, and it reads its runs one after another.
**Chosen: our own,** in `index/{tree,run,walk}.rs`. It costs about 600 more lines, with its tests, and spares a pinned library. RocksDB was not tried again, for its build.

- **A batch is a sorted run.** Its writer sorts it, and merges small runs in memory. So there is no skip list, no sequence number in a key, and a snapshot is two lists.
- **A family of keys has its own files:** one kind of rows of one day. They are flushed and merged side by side, and an old day goes with its files.
- **One rule for merges:** neighbours that are together eight times their oldest. When nothing else is due, a closed day's family becomes one run. No merge takes over half of the free disk.
- **A question asks the disk for all its runs' blocks at once.** Sixteen cold reads took 4.5 ms in turn, and 0.66 ms after `POSIX_FADV_WILLNEED`. So there are still no filters.
- **A block's checksum is in its parent,** and the root's in the list of files. A lost write, or another file in its place, cannot pass.

### A rider's wait

Each is one run at 100,000 a second. The first three rows are of the Xeon with its shared disk. The next five are of an idle EPYC, whose host took 5 to 50 s of CPU from a pair of runs, so only large differences count.

| | p99, ms | A statement, s a million |
|---|---|---|
| merges at niceness 10, and flushes as they like (at 120,000) | 41 | 2.9 |
| the same at 100,000, with the kernel's cache kept | 18 | 1.7 |
| flushes and merges take turns with the writers; one core spare; a sync each 4 MB | 34 | 3.3 |
| the same on the EPYC | 34 | 5.1 |
| two cores spare | 27 | 2.5 |
| and a sync each 32 MB | 19 | 1.5 |
| or each 1 MB: chosen | 15 | 1.6 |
| or 4 MB, with tiers of 16 and flushes of 256 MB: it wrote only 2% less | 22 | 3.1 |

The wrong guess was that the disk made the tail. With the kernel's cache kept it was still 18 ms: a page is six round trips, and each may wait for a busy core until the next tick. Lowering the writers' priority in mid-run cut
a request's wait for a core from 4.2 ms to 1.7 at p99. That was to niceness 10. They have 5, so that a crowded machine does not starve them. What the spare cores cost the highest rate was not measured apart.

### The result

On eight cores of an idle EPYC, with no steal, and `--profile measure`. The first two ran in turn.

| | Fares | Fares a second | µs a fare |
|---|---|---|---|
| `054f3004` on PostgreSQL, all waiting | 2.4 million | 49,800; 50,700; 51,000 | 107 to 109 |
| ours, all waiting, with the record and with questions | 9 million | 174,300; 178,000; 158,700 | 34 to 38 |
| ours, offered 100,000, once | 60 million | 99,800 in the worst sixth | 45 |

In those ten minutes the index grew to eight times the peak of memory. A fare could be found after 0.22 s at p99, and 0.60 at most. A rider's page took 16.7 ms at p99, and 20.2 beside the statement.
That had ten million lines, and took 2.01 s a million, where 2 was the aim. The disk was given 2,018 bytes a fare, with the record's.

### Faults

`index/tree/tests.rs` holds the tree against a map, through flushes, merges that overlap, dropped days and restarts. By hand, its author wrote 2.4 million fares twice: once with eight kills during flushes,
and once with a refused write and four kills during merges. Both indexes then went on, and passed the export's checks of every balance and every block. No test drops unsynced pages of a real disk.

Someone who wrote none of it tried it for 18 minutes, on 900,000 fares: 24 kills, 48 damaged or lost files, and 24 rebuilds under a limit of file size. No answer was wrong.
A refused write sometimes said only "a write has failed", since another writer reported it first. All now give its cause.

### Not done

- **A statement read each movement twice.** [That is mended, and the run repeated](../measurements/history-at-full-size.md), with power cuts of a real disk.
- **A transfer is still kept three times,** and rows by height are merged like the rest. Without its copy, a debit would cost the day's export a seek. The disk was not the limit.
- **On real links,** with 16 large shards on Zen 3 cores, two archives fell 5 to 8 s behind for half a minute. Their memory and writes rose as they would with all shards' checkpoints, but that was not traced.
- **A whole day** was not run, nor the last merge of one, at its real size.

## The keys

[`index/keys.rs`](../../crates/archive/src/index/keys.rs) lists them.

- **A day is a prefix.** An old one goes by deleting whole files. A rider's page asks each day in turn until it is full.
- **Each movement lies beside its transfer.** A debit holds a copy. A credit's is under its payee and stream, where a statement reads them in order. That costs 200 bytes, and spares a seek for each line.
- **Ids and hashes of records are not stored,** since they can be worked out. A block that also attests older settlements keeps its hashes: the model test found that.
- **No filters.** Every look-up is a range. A look-up by id reads a block in each run of each day, so it will be the first to want them.
