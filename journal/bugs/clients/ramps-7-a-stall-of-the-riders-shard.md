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

**What stays.** The fare is declined if the new leader takes longer than that to get the credit, which can be as little as 50 ms.

**Tests.** In `crates/client/tests/governed/top_ups.rs`: `a_stall_of_the_riders_own_shard_declines_nobody`, in which 6 of 8 cards are declined without the fix,
and `a_new_leader_is_not_replaced_for_holding_an_empty_cards_fare`.
