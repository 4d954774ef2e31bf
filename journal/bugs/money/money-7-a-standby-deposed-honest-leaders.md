# Any validator's key could depose governance's leaders (money-7)

**How it showed.** A lying standby had governance change its leader 28 times in a minute.

**Cause.** It gave the followers a true report, and the leader a later one with a false signature. The leader kept the later one unverified, so the true one stayed out.
There was a second way: a report that was dated at the edge of what the followers hear, and beyond it for a leader whose clock was a little slow.

**Fix.** The leader verifies a report before it keeps it (L4). Followers hold it only to reports that are dated within 5 s of their own clocks.

**Tests.** The two `a_standby_cannot_depose_…` in `client/tests/misled/oversight.rs`.

**Cost.** The leader checks each report's signature once more: about 170 a second among 48 shards.
