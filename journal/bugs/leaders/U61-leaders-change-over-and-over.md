# Leaders changed over and over (U61)

**Found by** independent tests, once each. Two of the three cases were played on the virtual clock.

| Case | Cause | Changes in 40 s, before and after |
|---|---|---|
| Two validators are dead, and a third is 800 ms away | The round trip to a quorum counted the dead as near | 10 or 11; 1 or 2 |
| The same beside two mute liars, at 400 ms | The same | 19; at most 4 |
| A move over uplinks of 2 Mbit/s | Each leader fills its link, and is then "much slower than the network" | 21 to 32; 17 to 30 |

**Fix.** By the [one rule](../../decisions/one-rule-for-patience.md), a round includes the link of the slowest follower that the leader needs.

**Open: the move.** The margin for a leader's round trips now doubles from the second leader that was too slow, and halves each 15 s. That gained little. Most followers only join a suspicion, and so do not learn its reason, and a third of the reasons are silence.
No fare is lost, and the longest stop is 0.3 to 0.6 s. The six changes during a `refund --file` were not reproduced.

**Test.** `a_far_follower_that_every_quorum_needs_costs_a_few_leaders_at_most`, in `sim/timed/patience.rs`. `a_move_over_thin_links_changes_no_leader` is an expected failure.
