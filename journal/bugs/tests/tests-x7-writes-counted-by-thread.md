# The kill at a rollover came late when the log's writer changed threads (tests-x7)

**How it showed.** `flipped_bits_after_a_kill_at_a_rollover_cost_a_rejoin_if_they_cost_a_vote` failed on a busy machine: a validator "was not killed at a rollover".
No bit had been flipped yet. Its new segment held three whole batches, where the test had asked for a kill after the second.

**A wrong guess:** that the copy which a start now makes ([disks-x31](../disks/disks-x31-a-copy-that-was-not-used.md)) had changed the number of writes.

**Cause.** The test's preloaded library counted writes for each thread. Since [slow syncs get a thread](../../decisions/slow-syncs.md), the writer goes back and forth
between two whenever syncs take about 3 ms. The other thread's batch was not counted. The validator did nothing wrong.

**Fix.** There is one count for the process, of the writes that hold a batch, a mark or the bookmark. The test's moments, load and assertions are unchanged.

**How we knew.** For one run each, we made the loop's syncs take 6 ms and the thread's seem to take none. The old count then failed in the same way, and the new one passed.
