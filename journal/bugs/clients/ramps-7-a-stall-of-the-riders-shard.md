# Declined after a stall of the rider's own shard (ramps-7)

**Found by.** An independent tester of the wait for top-ups, on real processes.

**How it showed.** Three followers of the rider's shard were paused for 1 s. Of 30 cards that tapped after their top-up's receipt, 4 were declined.

**Cause.** The leader fetched the credit within about 20 ms, and put it in a block. The stall then cost it the lead, and the block was dropped.
The followers forwarded the fare to the new leader, which might not hold a forwarded fare (Q9), and so asked nobody.
We had guessed that the leader's own wait ran out. It did not.

**Fix.** For a quarter of a timeout after it begins to propose, a new leader holds even a forwarded fare that cannot be paid, and asks. The first forward after that ends the wait.
Followers repeat theirs every half timeout. A wait that the new leader spent as a follower does not count.

**Weighed on paper.** The followers could hold the fare again. Then the new leader may not have it, and would not ask.

**Cost.** Just after a change of leader, a forwarded fare of an empty card waits for a round of asking, and for about 150 ms at most.
Followers allow a fare as little as 120 ms. So if another shard is silent just then, the new leader may be replaced once more. That was not seen.

**Tests.** In `crates/client/tests/governed/top_ups.rs`: `a_stall_of_the_riders_own_shard_declines_nobody`, in which 6 of 8 cards are declined without the fix,
and `a_new_leader_is_not_replaced_for_holding_an_empty_cards_fare`.

## A credit that comes later

That left the new leader as little as 50 ms to get the credit. Now it needs only an answer in that time. At the first yes it tells its followers, and each takes the forwarded fare back, and waits as for a new one.
In simulated time, cards whose credits came 0.4, 0.7 and 2 s after the stall were all declined before, and are all paid now.

**A first version** still declined them. The last leader had been forwarded the fare, so as a follower it would not hold it, and its next forward ended the wait.

**Cost.** A lying leader can hold up a fare that cannot be paid once more in each view, for up to 5 s. Followers of an earlier build go on forwarding, which ends the wait as before.

**What stays.** The fare is declined if the top-up's shard does not answer at all in those 50 ms. Followers could take every such fare back unasked.
But then, while any shard is silent, a change of leader would add half a second to each decline, which `a_new_leader_is_not_replaced_for_holding_an_empty_cards_fare` forbids. That was not built.

**Tests.** `a_new_leader_waits_for_a_late_credit_that_it_has_heard_of`, and the expected failure `a_new_leader_waits_for_a_top_up_whose_shard_is_silent_for_a_moment`.
