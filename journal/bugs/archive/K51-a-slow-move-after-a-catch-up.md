# After a catch-up, a partition moves to files slowly (K51)

**Found by** a benchmark: 700,000 fares had not moved in six minutes. **Open, and traced.** Nothing is lost, and no answer is wrong.

**Cause.** Shards catch up at different speeds, so many credits lie a partition later than their transfers, which are in files by then. `Searcher::trace` looks each one up by itself.
It asks `forwards`, opens two files anew, checks the last 16 KiB of each, and searches the index.

With 10,000 fares, and one shard a partition late, the first partition read 1,456 bytes for each movement, and took 0.33 s. The second read 28,221, and took 0.47 s. Those files fit the 32 MiB of decoded pages.
By the code, larger ones also cost a page of each column for each credit. The six minutes were not reproduced.

**A fix** would gather a partition's wanted rows first, and read them in the files' order. That is work on speed, and was not tried.

**Test.** `a_partition_moves_without_reading_the_earlier_files_over_and_over`, in `archive/capacity.rs`, is expected to fail.

**The ending. Fixed** by the [new index](../../decisions/index-engine.md). A partition stays there for days after its files are written, so a late credit finds its transfer with one look-up. The test passes.
