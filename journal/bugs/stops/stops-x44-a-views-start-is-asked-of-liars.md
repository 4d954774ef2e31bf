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

## Two liars that lead in turn

With the liars in seats 0 and 1, an independent test had 10 to 12 of 30 seeds over 550 ms, and up to 890. The suspect was right, and there were three more causes.

| Change, each on top of the last | Longest wait under `censor`, ms |
|---|---|
| before | 888 in 6 seeds |
| A new leader's large blocks lengthen no timeout. Its backlog had bought it 480 ms and more | 593 in 12 seeds, 640 in 30 with the next |
| A forwarded fare is overdue once it is left out of the last block that could be in time; no margin for an unfinished large block | 575 |
| An epoch's last block gets no time for a late announcement, since its finality is announced at once | 538 |
| The leaders between that block's proposer and its finisher stay deposed in the next epoch | with a mute successor, 658 before and 476 after |

`withhold` then had 517 at worst, and `junk` 499. An honest new leader's backlog still excuses its silence for up to 100 ms, and it keeps the timeout that the last leader had.

**Test.** `liars_that_keep_a_views_start_from_its_leader_cost_no_second_change`, and the rows `the_leader_and_its_successor_…` of `sim/timed/table.rs`.
