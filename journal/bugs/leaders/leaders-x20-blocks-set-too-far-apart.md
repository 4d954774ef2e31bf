# Blocks that were set far apart had honest leaders deposed for ever (leaders-x20)

**How it showed.** In the simulator, with no fault and `shortest_block_interval_ms` at 1,000. Each ledger shard changed its leader 7 times in 28 s. So it went with
`longest_block_interval_ms` at 2,000 and a large `block_spacing_factor`. A timeout of 5 s made the changes rarer, but did not prevent them.
Found by an independent review of [leaders-x16](leaders-x16-short-timeouts-and-gathered-reports.md).

**Cause.** A leader kept to its interval, however long. But a follower waits three timeouts for what it has passed on, and clients turn to the followers after 500 ms at most (L3).

**Fix** (L3, `validator/pacer.rs`). Neither interval counts for more than half of `leader_timeout_ms`, or for more than 250 ms. Up to 40 ms always counts.

**Test.** `an_honest_leader_is_kept_however_far_apart_its_blocks_are_set`, in `lab/src/sim/tests/bugs.rs`.

**Cost.** A wider setting is cut down without a word, so it saves less processor time than was asked for. Nothing changes at the defaults, and no format changes.

**Review.** An independent review saw the test fail without the fix, and simulated timeouts from 10 ms to 5 s, with crowded machines and with round trips of 2 and 40 ms. A leader changed only with a timeout of 10 ms and the long round trip, as it does at the default intervals.
