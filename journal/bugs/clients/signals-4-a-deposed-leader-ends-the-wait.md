# A deposed leader that returns ends a fare's wait for its top-up (signals-4)

**Found by** an independent tester, on real processes.

**How it shows.** The riders' leader is paused for 0.7 s, and the top-up's shard stalls for 1 s just then. In 6 of 25 such stalls, taps that the new leader was holding were declined within 11 ms of the old one's return.

**Cause.** The old leader took the fare for funded, by its own abandoned block or its stale tip. As a follower it forwards the fare without looking again, and a forward ends the new leader's wait (Q9).

**Fix.** For 5 s after it has led, a follower looks again before it forwards a fare. One that the view's own branch does not fund waits, as a new one would.

**Not chosen.** Every follower could look again. Then all would hold a fare that a lost leader's block had paid, and the new leader might never get it.

**What may stay.** A former leader that has not yet caught up judges by its old tip. So does any follower, as [porters-3](porters-3-a-paused-follower-ends-the-wait.md) has shown. It is listed under [known-10](known-10-declined-after-a-top-up.md).

**Cost.** A fare that only the former leader has, and that seems to lack money there, reaches the new one up to 0.5 s later.

**Test.** `a_deposed_leader_that_returns_does_not_end_a_fares_wait`, in `governed/top_ups.rs`. The tester's script had declines in 3 of 26 stalls before, and in none of 29 after, which is a small sample.
