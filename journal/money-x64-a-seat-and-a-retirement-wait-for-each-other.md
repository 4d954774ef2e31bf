# A seat and a retirement wait for each other (money-x64)

**Open. No fix was built.** It takes one more fault than progress is promised for, and a second shard that is down.

**How it shows.** In an independent review of [money-x60](money-x60-credits-waited-for-a-shard-that-never-started.md), though it is older than that fix. Shard B has two liars and a dead validator, so it sends no credits until that seat is filled.
Shard C was added and does not start, so the operators retire it. Neither order is ever done.

**Cause.** The seating waits for C, which is listed until it has retired. The retirement waits for B to show that it has heard of it, and B has no five who attest until its standby sits.

**Why it is not fixed.** [money-x61](money-x61-a-seat-and-a-rescue-waited-for-each-other.md) exempts a shard that has halted. Nothing shows that a closed one has: it may run, and still believe the key.
As in [meet-x4](meet-x4-two-shards-with-three-faults.md), the wait costs only time, so we kept it.

**What it costs.** Time, and no money. [Go on without](../docs/runbooks.md#an-order-is-stuck) the shard that is to retire.

**Tests.** In `client/tests/governed/attesting.rs`, `a_dead_key_beside_two_liars_leaves_once_…` is expected to fail. The test after it takes the way out.
