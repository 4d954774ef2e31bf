# A false block that could not be written kept false fares on show (archive-x53)

**How it showed.** In an independent review of [archive-x52](archive-x52-a-false-movement-kept-out-a-true-one.md). An archive with `--accept-gaps` goes on from a thief's state of a retired shard, and writes a false fare.
The thief's next movement has the key of a true one that is written already. The archive then hears of the retirement, but went on showing the false fare until it was restarted.

**Cause.** Each step of a follower begins by writing what it holds. That write failed at every try, so the step never got as far as the retirement.

**Fix** (G2, `archive/follow/follower.rs`). If a retired shard's write fails, and another shard's row has the key of one of its movements, the follower goes back to its checkpoint.
From there it checks all blocks against the notice. After any other failure it keeps its blocks, as before.

**Test.** `a_block_that_cannot_be_written_does_not_keep_a_thiefs_fare_on_show`, in `archive/salvage.rs`, on SQLite.

**Cost.** After a failed write of a retired shard, one look-up for each movement in it. That was not measured. No table has changed.

**Review.** An independent review saw the test fail without the fix, and the same story end well on PostgreSQL.
