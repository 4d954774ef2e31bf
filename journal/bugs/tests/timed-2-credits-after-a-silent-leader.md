# After a leader falls silent among 16 shards, the slowest credit takes a second (timed-2)

**Found by** a review of the changes to tests. `2745a4e7` took out a fix that had not helped, and deleted its failing test with it.

**How it shows.** With 16 shards, 30 ms blocks and one leader paused, the slowest credit takes 1,051 ms. One turn of the streams and a view change should take at most 700. Every credit lands.

**Cause.** Not found. [The page on slices](../../decisions/slices.md) has the three attempts, of which the best gave 935 ms.

**Test.** `what_a_silent_leader_was_sent_goes_to_the_next_ahead_of_other_streams`, in `lab/src/sim/timed/credits.rs`, is back with its workload and bound, as an expected failure.
