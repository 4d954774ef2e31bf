# Governance's leader still kept a slow shard from being drained (leaders-x12)

**How it showed.** A slow shard kept all its buckets for the 55 s of the test, and governance's leader was not deposed. Found by
[an independent attempt with two liars](../../measurements/two-liars.md).

**Cause.** [money-8](../money/money-8-governances-leader-stopped-the-timers.md) limits a leader in two ways, and the limits add up. Reports come every 2 s, it may hold
one for nearly 3 s, and it may make block time gain 2 s. A report counts for 5 s. So every 5 s the leader made one block in which the shard's
reports had lapsed, and its slowness was timed afresh. The same would stop the timers for an overload and for a refill.

**Fix** (`governance/src/health.rs`). Governance passes a second verdict on each shard, in which reports count for 10 s longer. The policy's
timers run from when that one began. It still acts only while the reports that have not lapsed say the same (G4).

**Tests.** `a_slow_shard_is_drained_though_governances_leader_takes_its_reports_just_in_time`, in `client/tests/misled/oversight.rs`.
In governance: the two `reports_that_keep_lapsing_do_not_keep_…`, and `slowness_is_timed_afresh_after_a_long_outage_of_governance`.

**Cost.** Governance's state has one more field for each shard. After an outage of governance of under 15 s, a shard that was slow before it and is
slow after it is drained at once, and not 4 s later.
