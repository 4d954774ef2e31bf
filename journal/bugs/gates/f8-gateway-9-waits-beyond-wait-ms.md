# A gateway waited far beyond `wait_ms` (f8-gateway-9)

**Found by** an independent test of the gateway. **Fixed.**

**How it showed.** A rider's poll of 4 s took 9 s when its shard was paused. The last of eight totals of 2 s took 16 s when the archive was.

**Cause.** Each check of a rider had the whole `wait_ms` again. Totals by prefix joined the queue of downloads, which has no limit, before the archive had answered them once.

**Fix.** The checks and the route share one `wait_ms`, of which a quarter, and 2 s at most, is kept for the last check. Totals take their first step in the queue of statements, as statements do.

**Tests.** `riders::a_riders_long_poll_does_not_wait_a_second_time_for_a_shard_that_has_stopped`, and `serving::totals_do_not_add_their_waits_up_while_the_archive_hangs`.

**What is left.** A check always gets 500 ms, and a list's proof its second. Totals that are under way when an archive hangs still wait in turn.
