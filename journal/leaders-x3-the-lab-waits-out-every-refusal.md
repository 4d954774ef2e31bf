# The lab waits out every refusal (leaders-x3)

**How it showed.** `benchmarks/rush.py uneven --shards 2` had not ended after nine minutes. The shards were well all that time.

**Cause.** Its floods are far over the rate of two shards (M8), and left 470,000 pays unknown. More than half were past their grace before the closing resends
reached them. Each of those waits half a second for its refusal, and only 256 were under way at once: eight minutes in all.

**Fix** (`lab/src/run/closing.rs`). Thirty-two times as many of those may be under way. They cost a shard only a refusal.

**Test.** None in the suites: it takes 90 s for a pay to pass its grace. The same run now passes the checker in about three minutes, on a crowded machine.

**Cost.** None.
