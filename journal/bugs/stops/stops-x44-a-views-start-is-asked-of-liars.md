# Liars that kept a view's start cost a second change of view (stops-x44)

**Found by** the scorecard's row `lie-withhold`, on the virtual clock.

**Cause.** A lying leader shows its last blocks to only three honest followers. The other two must fetch them before the next view can open. They gave each peer 140 ms, and a busy shard's view has 180. So one silent liar cost an honest leader its turn.

**Mend.** While a view is opening, a peer gets half of a timeout, which is at least one and a half round trips. After two silent ones it doubles, as before.

The longest wait in ms, with a lying leader and follower in each of two shards, for seeds 1 to 9:

| | |
|---|---|
| `054f3004` | 523, 228, 692, 190, 708, 406, 422, 696, 372 |
| before | 220, 715, **1,181,** 189, **808,** 410, 639, 408, 560 |
| after | 220, 715, **300,** 189, **242,** 410, 639, 408, 560 |

**What is left.** In the three seeds that are over 550, the second liar is the next leader, and it takes up to 470 ms to depose. The lie `censor` is alike: four of nine seeds are over 550 and the worst is 692, where `054f3004` has none and 531.
We suspect the time that a new leader gets for its backlog, which [now covers forwarded fares](N4-a-long-overload-changes-leaders.md#on-many-machines). That was not tried apart.

**Test.** `liars_that_keep_a_views_start_from_its_leader_cost_no_second_change`.
