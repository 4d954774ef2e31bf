# Governance deposed honest leaders for reports that were final (leaders-x15)

**How it showed.** In the simulator's seed 6315336, with a leader timeout of 80 ms. Governance changed its leader 15 times in 68 s.
A standby's silence counts only from the last change of leader, so a dead one was not given up within the minute allowed, and a replacement waited.

**Cause.** A leader gathers health reports for up to 200 ms, and a follower that has passed one on waits three timeouts for it. The follower noticed that the report was final only at its next
review, up to half a timeout later. In between it could suspect the leader. The default timeout of 200 ms leaves room for both delays.

**Fix** (L3, `validator/forwarder.rs`). Before a follower blames the leader for a report, it checks that the report could still be in the next block.

**Test.** `no_leader_is_blamed_for_a_report_that_is_final_…`, in `lab/src/sim/tests/bugs.rs`, plays that seed, which passes with either this fix or that of [leaders-x16](leaders-x16-short-timeouts-and-gathered-reports.md), and fails with neither in place.
`a_leader_is_blamed_for_a_late_report_but_not_…`, beside it, fails without the fix at the default timeout, and checks that a report which is really late is still held against the leader.

**Cost.** One more check of a report that is overdue. No format changes.

**Review.** An independent review took out this fix, that of leaders-x16, and both, and saw the tests fail just as is said above.

**Later.** One seed stops reaching its case whenever any timing changes, with no invariant broken. The test now plays that seed and then its mix under other timings, at least thirty.
All must pass, and four must give up the standby. **That form passes without the fix,** and without that of leaders-x16 too, so it guards neither.
The staged test, `a_leader_is_blamed_for_a_late_report_but_not_…`, does: it was seen to fail again, on both of its seeds. That takes removing the review of whatever falls due as well, which came later and covers the same case.
Adding a dead standby to that staging was tried, and not kept: a leader was then blamed with or without the fix, and over 60 s the standby was given up either way.
