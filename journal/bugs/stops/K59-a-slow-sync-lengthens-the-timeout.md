# One slow sync lengthens the wait for a paused leader (K59)

**Found by** [one run](../../measurements/both-machines.md), in which a paused leader cost a fare 373 ms.

**Cause,** as far as the virtual clock shows. Followers allow a leader four times the worst delay of their last 2.5 to 5 s. Syncs of 86 ms, a second before the pause, take the wait from under 170 ms to 288.
That margin keeps honest leaders on crowded hosts, and no fix has been tried. The credit that once took 1,516 ms is still not traced.

**Test.** `one_slow_sync_does_not_lengthen_the_wait_for_a_paused_leader` is an expected failure.

## The ending

Mended with [one controller](../../decisions/one-controller.md). A delay counts for half a second, and for five only once it has come three times. A leader that is lost within that half second still costs the longer wait. The test is an ordinary one. The slow credit is still not traced.

That half second cost up to 474 ms, where `054f3004` took 288. A stall that sixteen quick ballots have followed now [counts only once](../../decisions/pacing-by-the-run-queue.md#a-stall-that-is-over).
