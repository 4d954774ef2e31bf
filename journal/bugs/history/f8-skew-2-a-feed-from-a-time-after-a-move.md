# A feed from a time skipped movements after a move (f8-skew-2)

**Found by** an independent test of the core, by reading, and then reproduced.

**How it showed.** An account moved to a shard whose clock was 4 s behind, and paid there. A feed from a time in those 4 s, such as an `as_of` that it had been given, lacked that payment and the one before the move.

**Cause.** It began after the last movement that is dated before that time, whichever owner had made it.

**Fix.** The index keeps the date of each handover. A feed from a time up to ten seconds before one includes all that the later owners did.
The handover's steady clock would not do, since that lags after an outage. Dating the new owner's movements later would have changed days that are closed.

**Cost.** A row for each bucket that moves. Such a feed may list a movement that is dated a few seconds before its start.

**Tests.** `a_feed_from_a_time_skips_nothing_after_a_move_to_a_shard_whose_clock_is_behind`.
