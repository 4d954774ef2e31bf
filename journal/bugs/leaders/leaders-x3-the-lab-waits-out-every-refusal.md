# The lab waits out every refusal (leaders-x3)

**How it showed.** `benchmarks/rush.py uneven --shards 2` had not ended after nine minutes. The shards were well all that time.

**Cause.** Its floods are far over the rate of two shards (M8), and left 470,000 pays unknown. More than half were past their grace before the closing resends
reached them. Each of those waits half a second for its refusal, and only 256 were under way at once: eight minutes in all.

**Fix** (`lab/src/run/closing.rs`). Thirty-two times as many of those may be under way. They cost a shard only a refusal.

**Test.** `a_quarter_of_a_million_pays_past_their_grace_are_resent_within_a_minute` works the time out from the window. It sends nothing, since a pay takes 90 s to pass its grace. The same run now passes the checker in about three minutes, on a crowded machine.

**Cost.** None.
