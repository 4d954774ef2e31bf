# A dead validator was said to be back (vaults-3)

**Found by** an independent tester of the fix for [clocks-x2](clocks-x2-old-reports.md), which had caused it.

**How it showed.** Four peers restarted while a standby caught up. Governance called the replacement off, and the seat stayed empty for another `dead_after_ms`.

**Cause.** The fix asked again for the whole `dead_after_ms` of absence, which a restart forgets, and gave up at once without it.

**Fix.** Any absence that three peers report will do. Without one the seating waits, and is called off only when the standby's time to catch up is over.

**Cost.** A validator that is back and never reports keeps its shard's seats busy for those two minutes.

**Test.** `peers_that_restart_while_the_standby_catches_up_…`, in `client/tests/governed/maintenance.rs`.

**This fix caused another** (tunnels-3), which an independent tester found. It dropped the condition that four peers report, so a shard that was out of touch for two minutes also missed nobody, and its dead validator was "back".
Rules 7 have that condition again, at no cost. The test is `nor_does_a_shard_that_is_out_of_touch_meanwhile`.
