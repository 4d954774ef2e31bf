# Three seconds of skew destroyed every standby (money-3)

**How it showed.** With a leader's clock 3 s slow, or the standbys' 3 s fast, no dead validator was replaced. Each standby was dismissed in turn, and erased its key.

**Cause.** A standby had caught up only if its newest block was under 2 s old by its own clock. L6 allows a block 5 s, and a clock 5 s more.

**Fix.** The limit is 12 s (G3).

**Tests.** `client/tests/misled/standbys.rs`.

**Cost.** A standby may be seated while it is still some seconds behind, and is one of its shard's two faults until it has caught up.
