# Clocks within 5 s turned slow disks into a stop of 32 to 47 s (f8-liars-4)

**Found by** an independent test beside liars, slow disks, wrong clocks and long links.

**Cause.** A block from a leader whose clock was 4.8 s behind was too old for those ahead, once it had waited for their syncs. They dropped it in silence, and the leader had 30 s.

**Fix.** Such a block [is now a reason to suspect](../leaders/f8-liars-3-a-leader-with-a-wrong-clock.md). That alone would try one leader after another. So a leader dates its blocks by the latest clock that it needs, less 250 ms, if that is within 5 s of its own and of the earliest.
What voters accept is as before. On real processes, at 2 s a sync, the longest stop is 14 s, as with right clocks.

**Cost.** Block time can be up to 4.75 s ahead of the leader's clock, as it would be under one of those peers.

**Test.** `clocks_that_are_five_seconds_apart_make_slow_disks_no_worse`, in `sim/timed/patience.rs`.
