# A crawling disk beside dead validators, and a leader that hangs after slow syncs (tunnels-2, tunnels-6)

**Found by** an independent tester of the fix of [core-1](core-1-three-crawling-disks-stop-a-shard.md). A review had suspected the second.

**How they showed.** With two validators dead and one disk at 4 s a sync, or one and two, nothing became final. And fares waited 12 s after the disks were quick again, if the leader had hung before that.

**Causes.** Patience needed three disks that crawl, though every quorum needs one as soon as the rest of three are gone. And only a sync could show that a disk no longer crawls, but a hung leader gives nothing to sync.

**Fix.** Up to two peers that cannot be dialled, or have been silent for 3 s, count among the three. A follower that bears with a silent leader writes its voting state again, one sync at a time.

On real processes the first case now pays after 19 s, and fares of the second wait 0.3 to 0.5 s, where they waited over 6.

**Cost.** Two liars and one dead validator can give a leader 30 s for each block. Those three can stop the shard anyway.

**Tests.** `so_are_they_if_fewer_crawl_and_the_rest_of_three_are_gone` gave all 18 fares up without the fix. The faults of `a_leader_that_hangs_just_after_slow_syncs_is_soon_replaced` cost 12.7 s without it, and 15 ms with it.

The flag for a crawling disk has since given way to [one rule](../../decisions/one-rule-for-patience.md).
