# History for years: partitions and files

**The problem.** A fare took 1,500 bytes in tables that were never pruned, which is 110 TB a year at 200 million a day. Its indexes are written all over, so
their rate depends on their fitting the cache. [The manual](../../docs/sizing.md#archives) has today's figures and the method.

The largest run has 6 million fares, a merchant with 2 million, and a fifth of the cache, since 18 GB of disk were to be had. Its 8 cores were shared with builds and tests.
So no aim is shown to be met at the full size. Two figures are two runs.

| Aim, at 30 million fares on 8 cores | Seen | What bounds it |
|---|---|---|
| 100,000 fares a second | 42,000. **Missed** | CPU: 121 µs a fare, of which 82 are PostgreSQL's. It used 5.1 cores, and all 8 would give 66,000 |
| under 2 s behind at 60,000 a second | 50 s. **Missed** | That rate takes 7.5 cores. It used 5.6, and wrote 45,000. Waits for a core and for the disk were not told apart |
| 200 bytes a fare | 251: debits 98, credits 97, blocks 39, keys 17. **Missed** | About 170 are random bytes, some stored twice. [Files](#files) says what dropping the copies would cost |
| a page, an id, totals: p99 100 ms | Files: 40, 37, 43. PostgreSQL: 72, 64, **102**, and 100, 61, 57 | The medians are 21 to 40. The tails moved between runs, so probably the shared machine |
| first byte in 200 ms, in bounded memory | 23 from files, and 85 and 55 from PostgreSQL. 400 MB with 50 at once | |
| a million lines in 5 s | Files: 1.6. PostgreSQL: 11 and 7.1. **Missed there** | The same code renders both, so it is the database: two look-ups in an index for each line, in 10 GB of tables with 1.6 GB of cache |
| a look-up beside 50 statements: p99 50 ms | PostgreSQL: 54 and 42. Files: 58. **Missed in two of three** | Half is the look-up itself, whose median is 21 to 26 ms with no statement beside it. That was not profiled |
| a feed across an export | exact in `tests/archive/files.rs`, which is small. Here a statement of 2 million lines matched the totals in each store | |
| one of three archives stops for ten minutes | [no fare refused, and disks flat](two-archives.md#any-two-of-three), on one shard | |

**A wrong guess** was that rendering bound statements, since a small run on busy cores gave 10 s for a million lines from files too. So that code was left alone.
The three partitions took 71, 366 and about 400 s to export.

The first runs, one of each:

| Aim, at 30 million fares on 8 cores | Seen, at 2.1 million or fewer on 4 | What bounds it |
|---|---|---|
| 100,000 fares a second | 34,000, so at best 72,000 on 8. **Missed** | 111 µs a fare, where 80 would do. Two thirds are PostgreSQL's, for five rows and eight index entries. No function has over 9% |
| under 2 s behind at 60,000 a second | 1.2 s at 25,000 | the same |
| 200 bytes a fare | 255. **Missed** | Sealed balances take 48, nonces 32, record hashes 32, and addresses 60 |
| a page, an id, totals: p99 100 ms | 46, 34, 44. A run with one partition in files and autovacuum due gave 218, 52, 37 | |
| a million lines in 5 s | 8 s. **Missed** | PostgreSQL shared the gateway's four cores |
| a look-up beside 50 statements: p99 50 ms | 49 | |

## Partitions

| Option, weighed on paper | |
|---|---|
| PostgreSQL's declarative partitions, by time | Dates can go back, a credit does not know its transfer's time, and an old table must be renamed and scanned |
| A database for each share | A merchant's statement would join across servers |
| **Tables that inherit, each a run of every shard's blocks** | Chosen. An old database is partition 0 as it stands, and the same runs of blocks say which file to read |

A join over the parent tables would probe every partition twice for each line. So readers ask one partition at a time, and only those whose heights can hold the
account's next movements. That is no longer one snapshot, so an answer stands only if the catalog's version is the same after it. Keys are unique only within a partition.

The rate was level while the database grew to six times its cache: 31,000, 32,000, 39,000, 31,000, 39,000 and 34,000 a second in each sixth.
**The same run without partitions was not made,** so their gain by itself is not known. `--partition-size 1000000000` makes it.

**A wrong guess** was that nearly every credit lies in its transfer's partition. Shards that catch up do so at different speeds. Tracing such credits one by one made a million lines take 21 s.
Asking each partition once for all of them gave 8 s. With it, a date is found by stepping back a block at a time, and a page went from p99 168 ms to 46; the two were not timed apart.

## Files

| Choice | Why |
|---|---|
| A credit has a copy of its transfer: 97 of the 251 bytes | With a pointer, each line of a statement would decode a page of twenty columns |
| No id is stored; the index has 40 bits of it | 17 bytes a fare for the id and both references. A hit is confirmed by hashing |
| CRC-32 of each 16 KiB, kept in the database | Parquet's own leave out the footer, and cannot tell one whole file from another |
| `parquet` without Arrow, with Snappy alone | It builds in about a minute. Delta encodings do the work, and the large columns are random |
| Every volume is asked for an id, whatever its expiry | A wrong expiry must not make a transfer "not found". Merging by sixteens keeps the volumes few |
| Off by default | A dump of the database would silently stop being a whole backup |

Leaving the seal out of credits would save 24 bytes, but an answer would then differ between the stores. Record hashes could be worked out from the debits, at a scattered read for each fare of the block.
DuckDB 2.0 and pandas 3.1 read all five kinds of file as they are.

**What failed.**

- The first check held a block's number of records against its transfers. A block that takes a bucket over has more. The model test found that.
- Dropping a partition gave up after 500 ms, and autovacuum gives way only after a second. The benchmark found that.
- One reader exported 6,500 fares a second. Eight gave 9,800, on other data, where we had expected several times as much. The rest was not profiled.
- A credit whose transfer is already in files takes a scattered read there. After a catch-up, the second partition of 700,000 was not exported in six minutes on busy cores, and we took this for the cause. It is not mended.

**Not built:** object stores, a search for damage in files that nobody reads, `--files` in `deploy`, and moving `subtrees` out of the database.
