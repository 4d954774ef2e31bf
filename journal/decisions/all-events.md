# One feed of all events

**Problem.** A warehouse or a fraud check had to follow each account by itself, and saw no declines.

| The cursor | |
|---|---|
| A position in the record | one number, and the cheapest to serve. But each archive orders its shards' frames differently, so it would be worthless at the other archive, or after a restore |
| A time | shards' clocks differ and can go back (L6), and one stalled shard would hold up all |
| **A height for each shard** | a place in the ledger, and about 500 bytes for 48 shards. It names the network, and ends with a word, so that one which is cut short is refused and does not read as an earlier place |

That is too long to put on each event, so a page has whole blocks and one cursor. The price is that only each shard's own order is promised.

A page reads 4 blocks of each shard, and then twice as many each round, up to 256. A fixed window of 256 would decode 10,000 rows of one shard for a page of 1,000, and a fixed small one would crawl through a night's empty blocks.

**Gaps fail the page** unless the reader accepts them. Serving the other shards meanwhile was tempting, but on a busy network the error would then never show. A cursor from another archive can lie inside a gap, so that is checked too.

There is no start by time: the table of dates knows only blocks with movements, so declines from before that time would be given.

## Days in Parquet

Their rows are sorted by account, so each window of blocks scanned two columns of the whole volume. The rate fell with the day's size.

Events a second for one reader: 12 shards, `--profile measure`, eight cores of a busy Xeon, three runs of up to 3 s each. The index's rows had one run.

| Fares | Read from | The command, JSON | HTTP, pages of 1,000 | Its longest page |
|---|---|---|---|---|
| 62,000 | files, before | 49,000 | 57,000 to 59,000 | 159 ms |
| | files, now | 44,000 to 81,000 | 119,000 to 137,000 | 59 ms |
| 1.8 million | files, before | 345 to 458 | 451 to 463 | 452 ms |
| | files, now | 88,000 to 114,000 | 144,000 to 165,000 | 22 ms |
| | the index, old build; new | 117,000; 88,000 | 160,000; 145,000 | 16 ms |

Each row of `blocks` now has a copy of its transfers, and drops the hashes of its records where they follow from those. **A fare takes 340 bytes in place of 240.**

| Weighed on paper | Against |
|---|---|
| Row numbers in place of the copy | each event decodes twenty pages of 1,024 rows, so a few thousand a second |
| One scan that fills a cache | a window's rows lie on every page, so a nation's day is decoded hundreds of times |
| Executing the record's blocks | needs a state for each reader |

Files that an earlier release wrote have no copy, and were scanned as before. [Now the index has one](../measurements/history-at-full-size.md#what-changed).

**A wrong guess.** With 48 shards every page over HTTP took a second, also from the index. That was the gateway waiting to shorten its read token, since the benchmark has no validators.
So a feed of many shards makes a page a second while the validators are down. The archive now shortens the token itself.
