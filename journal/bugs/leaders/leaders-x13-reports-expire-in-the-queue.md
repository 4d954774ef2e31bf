# Governance's leader let a shard's reports expire in its followers' queues (leaders-x13)

**How it showed.** Governance heard nothing from one shard for the last 35 s of the test, and its leader was not deposed. So it could not
have replaced a dead validator there, or seen the shard's load. It took that leader and 94 other liars, as two in each of 47 shards would be.
Found by [an independent review](../../measurements/two-liars.md#a-second-review).

**Cause.** A follower watches 16 entries, and the rest wait in a queue ([money-5](../money/money-5-liars-filled-the-followers-places.md)). Nobody timed that wait.
The leader freed the places just in time, every 2 s. The liars kept the queue so long that a true report expired, or nearly, before it had a place.

**Fix** (`Forwarder::has_late_queue`). Once an entry has waited for a place for ten timeouts, not counting what a leader's silences have added,
each further 100 ms counts as [a detour](../../decisions/failure-detector.md#a-leader-that-clients-go-round-l3). That is after 2 s as a rule, and a report expires after 10.

**Tests.** `a_shard_is_heard_though_governances_leader_lets_its_reports_expire_…`, in `client/tests/misled/queues.rs`. In the control there,
the same liars cannot depose an honest leader, though its clock is 4.8 s wrong and its peers are 40 ms away.

**Cost.** An honest leader that is that slow for seconds on end is changed, as under an overload. With `leader_timeout_ms` near a second or more,
a report expires before ten timeouts have passed, so the rule does not protect it.
