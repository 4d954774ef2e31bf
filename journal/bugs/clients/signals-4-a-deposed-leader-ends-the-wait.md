# A deposed leader that returns ends a fare's wait for its top-up (signals-4)

**Open,** as a case of [known-10](known-10-declined-after-a-top-up.md). Found by an independent tester, on real processes.

**How it shows.** The riders' leader is paused for 0.7 s, and the top-up's shard stalls for 1 s just then. In 6 of 25 such stalls, taps that the new leader was holding were declined within 11 ms of the old one's return.

**Cause.** The old leader took the fare for funded, by its own abandoned block or its stale tip. As a follower it forwards the fare without looking again, and a forward ends the new leader's wait (Q9).

**Fix.** None was tried. A former leader could look again before it forwards. That would not help while its tip is stale.

**Test.** `a_deposed_leader_that_returns_does_not_end_a_fares_wait`, in `governed/top_ups.rs`, is an expected failure. The fare is paid if the old leader stays away.
