# The engine of the archive's index

**The problem.** SQL cost 82 µs and 1,770 bytes a fare, and took 45,000 fares a second. The index is now derived from the [record](../../docs/record.md), so it needs no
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

**Chosen: fjall's tree.** RocksDB is the better engine by CPU, memory and tail. But a fresh machine lacks libclang, and every engineer and CI run would pay half an hour of CPU.
fjall as a whole inserts under one lock, which halves its rate. Its tree takes many writers at once, and we add what is missing in about 300 lines, in `index/tree.rs` and `index/journal.rs`:

- **A journal that is never synced.** A killed archive loses nothing, so readers of a stopped one see all. A power cut loses a suffix, which the record gives again.
- **Readers take a published version.** The tree's own look-ups share a lock with the sync of its list of tables. That is the likely cause of the 283 ms.
- **The checksum of that list is checked.** The tree writes it, and never reads it.

**The trial was too short.** After seven million real fares, [compactions fall behind](../bugs/archive/K50-rush-hour.md). Whether RocksDB's would is not known.

**The risk.** The tree is young, and we use two of its hidden functions, so its version is pinned. A fault in it costs a rebuild, and no history. Only `index/tree.rs` knows it.

## The keys

[`index/keys.rs`](../../crates/archive/src/index/keys.rs) lists them.

- **A day is a prefix.** Compactions leave closed days alone, and an old one goes by deleting whole tables. A rider's page asks each day in turn until it is full.
- **Each movement lies beside its transfer.** A debit holds a copy. A credit's is under its payee and stream, where a statement reads them in order. That costs 200 bytes, and spares a seek for each line.
- **Ids and hashes of records are not stored,** since they can be worked out. A block that also attests older settlements keeps its hashes: the model test found that.
- **No filters.** Every look-up is a range. A look-up by id reads a block in each table of each day, so it will be the first to want them.
