# Under a short timeout, governance deposed honest leaders for ever (leaders-x16)

**How it showed.** In the simulator, with two standbys, no fault and `leader_timeout_ms` at 10, 20, 40 or 60. Governance changed its leader 11 to 34 times
in a minute, and did not settle. At 80 and 200 it never did so. Found by an independent review of [leaders-x15](leaders-x15-blamed-for-a-final-report.md).

**Cause.** A leader gathered health reports for 200 ms, whatever the timeout, and a follower that has the same report waits three timeouts.
The follower's copy does not hurry a leader that holds the report already. The timeout grows after views that fail at once, but it comes down again.

**Fix** (L3, `validator/oversight.rs`). A leader gathers reports for 200 ms or for one timeout, whichever is shorter. The same runs then had no change of leader.

**Test.** `governance_keeps_an_honest_leader_however_short_the_timeout`, in `lab/src/sim/tests/bugs.rs`.

**Cost.** With a timeout under 200 ms, governance makes more blocks, and smaller ones. Nothing changes at the default, and no format changes.

**Review.** An independent review saw the test fail without the fix, tried some 70 mixes of settings, and found [leaders-x20](leaders-x20-blocks-set-too-far-apart.md). On a fast network, timeouts from 10 ms to 49 days, and
intervals of up to 60 s for reports and 30 s for slices, deposed nobody. Leaders still change again and again where a disk's sync takes twice the timeout or more, or the load is above `shard_rate`.
