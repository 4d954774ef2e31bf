# A gateway never turned from a hung archive to the second (f8-history-3)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** With the first archive paused, 16 of 16 requests with `wait_ms=2000` failed, though the second was well.

**Cause.** The first took all of the question's time. The second was then blamed for the timeout, so the first was preferred again.

**Fix.** Each archive gets a share of the time, 2 s at most, to begin its answer, on a new link or an open one. One that has begun may use all the rest. One that was only slow gets a second turn.

**The same mistake elsewhere.** A reader stayed with an archive that answered but had stopped following. Every 5 s it now looks whether its own is over 10 s old, and then turns to one that is well ahead in some shard and behind in none.

**Tests.** `links::an_archive_that_hangs_takes_only_its_share_of_a_questions_time`, and `links::a_reader_turns_from_an_archive_that_is_stale_but_not_for_a_shard_that_has_stopped`.

**Cost.** A reader with several archives makes one more request every 5 s. While a shard is stopped and the other archive hangs, that question waits up to a quarter of its time longer.
