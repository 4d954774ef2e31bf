# Governance's leader stopped the policy's timers (money-8)

**How it showed.** A leader dated its blocks in steps of 5 s, all within 2.5 s of the truth. A slow shard kept all its buckets for the three minutes of the test.

**Cause.** Such a step lapses every report, and the shard's slowness is timed afresh. A leader could also let a slow shard's reports lapse by leaving them out, since they
counted as routine, and reached its followers only after they had lapsed.

**Fix.** Followers suspect a leader under which block time gains over 2 s on their stopwatches (L3, `validator/src/oversight/leaps.rs`). A report of a high delay
or load goes to all seven (G4).

**Tests.** The two `a_slow_shard_is_drained_though_…`, and `a_stalled_shard_is_ordered_drained_though_…`, which needs the followers' stopwatches, in `client/tests/misled/oversight.rs`.

**Cost.** Governance changes its leader once if that leader's clock is stepped forward by over 2 s, and may if three followers stand still for as long. What is high is judged by
the policy of the genesis, the only one that a ledger shard knows. If operators lower those limits, a lying leader can still hide figures between the old and the new.
