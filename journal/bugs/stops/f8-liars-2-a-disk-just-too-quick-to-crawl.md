# A disk at 650 ms stopped a shard, and one at 900 did not (f8-liars-2)

**Found by** an independent test beside liars, slow disks, wrong clocks and long links.

**How it showed.** Beside two dead validators, there were stops of 15 s and 30 changes of view in a minute.

**Cause.** A measured delay counted up to 250 ms, and a disk crawled only from 750.

**Fix.** By the [one rule](../../decisions/one-rule-for-patience.md), patience follows the time of a sync up to 6.4 s. On real processes the longest stop is 3.3 s, with one change. It costs a healthy shard nothing.

**Tests.** `three_slow_disks_stop_a_shard_only_for_a_few_rounds` and `so_does_one_beside_two_dead_validators`, in `sim/timed/patience.rs`.
