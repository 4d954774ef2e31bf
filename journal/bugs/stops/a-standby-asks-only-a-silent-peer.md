# A standby asks only the one peer that is silent

**Found by** seed 303006184's play with a desertion, which is reached only once [its slow move](../../decisions/crowded-buckets.md#small-batches) ends in time.

**How it shows.** Six validators of a shard restart, and the seventh is gone without closing its links. A standby that follows the shard never gets another block, so its seat is never changed.

**Cause.** It preferred peers whose links were not down. It sends no heartbeats, so it dials only those whom it asks, and the six stayed down for good.

**Fix.** After seven questions without an answer, one that has no seat asks all in turn.

**Test.** `many_rows_move_in_time_though_their_steps_are_small`, in `lab/src/sim/tests/keys.rs`, plays that seed.
