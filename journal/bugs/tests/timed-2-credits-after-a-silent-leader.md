# After a leader falls silent among 16 shards, the slowest credit takes a second (timed-2)

**Found by** a review of the changes to tests. `2745a4e7` took out a fix that had not helped, and deleted its failing test with it.

**How it shows.** With 16 shards, 30 ms blocks and one leader paused, the slowest credit takes 1,051 ms. One turn of the streams and a view change should take at most 700. Every credit lands.

**Cause.** Not found. [The page on slices](../../decisions/slices.md) has the three attempts, of which the best gave 935 ms.

**Test.** `what_a_silent_leader_was_sent_goes_to_the_next_ahead_of_other_streams`, in `lab/src/sim/timed/credits.rs`, is back with its workload and bound, as an expected failure.

## The ending

The slowest credit waited for two turns of the streams, one under each leader, and the other shards learnt of the new leader only from its slices. Three changes were needed together:
a new leader greets the other shards at once; one that is greeted asks for proof of the view; and after a change at either end, a stream's next slice waits for no turn. A congested new leader still holds back.
With the greeting only at its next review, the credit took 999 ms. The test is an ordinary one.
