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

Its rate was not measured. Days in Parquet are read by a scan for each window, which is slow.
