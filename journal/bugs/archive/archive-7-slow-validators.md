# Two slow validators starved the archive (archive-7)

**How it showed.** Two validators answered truthfully after 2.7 s. At a shard's rush-hour rate the archive fell further and further behind.

**Cause.** Each seat got an equal share of the requests, so the slow ones had nearly all of the time.

**Fix.** Each gets an equal share of the time (`follow/turns.rs`). That needs no threshold for "slow", so it also holds where all are far away, and against a liar that gives one block at a time.

**Test.** `two_bad_seats_waste_no_more_than_their_share_of_the_time`, in that file.

**Cost.** None. Two bad validators can still take a third of the archive's time.
