# An archive followed shards that a copy had invented (money-x52)

**How it showed.** In an independent review of [money-x44](money-x44-an-archive-believed-a-copy.md). Old keys of one shard sign a copy of the directory with 900 shards. An archive with a third of the shards as its share started 300 threads.
A follower ends only with the archive. So they would outlast the copy, and each would go on fetching governance's state in search of its shard's warrant.

**Cause.** The archive started a follower for each shard in its client's newest directory, which may be a copy.

**Fix** (G1, `archive/follow/mod.rs`). It starts them by governance's own directory.

**Test.** `no_follower_is_started_for_a_shard_that_a_copy_invents`, in `archive/tests/archive/salvage.rs`.

**Cost.** None that we know of. It already took nothing of a shard that only a copy lists.

**Review.** An independent review saw the test fail without the fix. Under copies with 900 and 3,000 shards, the archive caught up with a true shard, and recorded no invented one.
