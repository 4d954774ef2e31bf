# The index's lag jumped by half a minute (lag-1)

**How it showed.** `ridgeline_archive_lag_seconds` went from 7 to 37 s and back, while the index fell only a little further behind.

**Cause.** The gauge took the time up to which answers may rest on a shard. Once the last block is 10 s old, that is the steady clock's (M3), which a late first block leaves behind for half an hour.

**Fix.** The gauge takes the block's own time, unless that is ahead of our clock and so would hide any lag. Answers go by the steady clock as before.

**Test.** `the_gauge_of_lag_is_the_age_of_the_last_block_unless_that_is_dated_ahead`.
