# One query for all days

**Problem.** Only closed days were in Parquet, and a glob could see a merged file beside its sources, or neither.

| Option | |
|---|---|
| A glob, with a filter on file names | DuckDB lists files as it binds, and opens them later. No order of renames makes both right |
| A list of files that the query reads | `read_parquet` takes no subquery, so it is two statements for each user to get right |
| Delta or Iceberg | made for this, but DuckDB downloads an extension for them |
| Small files that are never merged | exact with any tool, but half a million in five years, a third copy of each fare, and a gap in them is never mended |
| **A file of SQL that defines views** | chosen. It is replaced by a rename, and the views hide the archive's own columns |

The views list hard links, which stay for an hour after they were last listed. So merging and deleting know nothing of readers, and an old view gives the old answer or an error.
A link is named by its inode, since a rebuild uses a volume's name for other rows.

A partition without a volume gets a file each minute. None spans two partitions, so a volume replaces exactly its own. They end at each shard's confirmed mark (G2), so no row is ever taken back.

**Figures,** for 1.8 million fares in 12 shards, on eight cores of a busy Xeon. Writing them as recent files took 5.4 µs of CPU and 106 bytes each, in one run: half a core at 100,000 a second.
The manual's query took 0.10 to 0.12 s from those, and 0.17 to 0.23 s from the volume, in three runs each of DuckDB 2.0.1. A day of 1,440 recent files was not timed.

**Not done.** The views have no transfer's id, which no file stores, and name local paths.
