# Two mute liars and one slow disk stopped a shard (f8-liars-1)

**Found by** an independent test beside liars, slow disks, wrong clocks and long links.

**How it showed.** Nothing was final for 20 to 66 s at a time, with syncs of 1 to 3 s. On the virtual clock it began at 30 ms a sync.

**Cause.** Patience with a slow disk needed three validators that crawled or were gone. A liar that sends heartbeats was neither.

**Fix.** By the [one rule](../../decisions/one-rule-for-patience.md), a leader gets the slowest follower's time once two views have failed. On real processes, at 1 s a sync, the longest stop is 7.1 s, with two changes of view and no fare given up.

**Cost.** Two more changes, a minute apart, if the fault lasts. A liar that comes to lead after two failed views can be slow for a minute.

**Test.** `so_does_one_beside_two_liars_that_promise_quick_disks_and_never_vote`, in `sim/timed/patience.rs`.
