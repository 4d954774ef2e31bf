# Which thread waits for a sync

**The problem.** The loop waited for its own syncs, which saves two wake-ups on a fast disk. With two seats down a block takes two syncs, and each also
held up every other block in flight, and every read. With syncs of 5 ms, p99 was 80 ms against an aim of 58.

**The roofline** there is five one-way trips and two syncs in a row: 60 ms, before any wait for the next block. So 58 cannot be had under S7 with such a disk.

**Now the loop times its syncs.** While they usually take 3 ms or more, it lends the one writer to a thread for each, and goes on. A fast disk has no more wake-ups than before.
The virtual clock follows the same rule. One shard, `--rtt-ms 20`, two seats killed, p50 / p99 in ms:

| Syncs | Fares before | After | Reads before | After |
|---|---|---|---|---|
| 5 ms | 70.2 / 80.0 | 63.8 / 70.2 | 24.0 / 26.9 | 20.5 / 20.8 |
| 20 ms | 167 / 215 | 137 / 165 | 30.6 / 45.1 | 20.5 / 21.0 |

What is left is the spacing of blocks, which the pacer of the time widened to 8.6 and 33 ms, and a write that waits for the sync before it.

- **A stuck disk still stops the loop,** after a second. Otherwise writes would pile up, and `/health` would call the validator well.
- **The first three slow syncs block,** as does a single long one among fast ones. That is the price of not waking a thread for each.
- **The lab's slow disk is now a real wait** inside the node's sync. The wrapper used to act a blocked loop out, and would have hidden this change.
- Not built: two syncs in flight. The log tells damage from a torn write only because a batch is written after the one before is synced.

## An independent review

By reading, no vote leaves before its sync and its bookmark, jobs keep their order, and a failed sync ends the process from either thread. No test fails a sync on the second thread.

- **The virtual clock was kinder than the node.** It went on from the first slow sync, where the node blocks for three. Both now use `SyncTimes`. It still lacks the stop after a second.
- The removed `a_slow_sync_holds_up_all_that_arrives_meanwhile` tested the wrapper's acting. `the_first_slow_syncs_hold_up_reads_and_later_ones_do_not` holds what is still true of it.
- The lab's slow disk slows only the log's syncs, as before. The manual now says so.
