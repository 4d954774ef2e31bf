# After `--reindex`, deleted days stayed in the Parquet files (f8-history-13)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** All history became one partition, so payments from six days before the limit stayed in `debits/`.

**Cause.** `--reindex` closed no partition, and a file is deleted only as a whole.

**Fix.** It closes partitions as it goes.

**Test.** `stores::an_index_that_is_made_again_has_its_partitions`.

**Cost.** None. `--reindex` still writes no Parquet file, so its index needs room for all history until the archive has run.
