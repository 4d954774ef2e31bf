# The SDK's test moved a bucket onto a shard that a busy machine had made slow (tests-x2)

**How it showed.** `fares and balances stay exact while a seat changes hands…` had its `admin place` refused: "shard 2 is stalled, slow, not
reporting or not serving".

**Cause.** Even a paused governance calls a shard slow if its delay is above 50 ms and three times the usual one, and then moves nothing onto it.
The rig of the Rust tests puts that limit out of reach. The SDK's network did not. The run that failed does not say which of the four it was;
the wait of [tests-x1](tests-x1-a-replacement-just-after-the-start.md) covers a mark that passes.

**Fix.** This network gets the rig's `slow_ms`. No assertion has changed. Slow shards have tests of their own.

**Shown** by adding 70 ms to each write of the new shard's validators. Before, the test failed 2 times in 2 with those words, and `status` called
the shard slow. After, it passed 6 of 6.
