# A seat and a retirement wait for each other (money-x64)

**Open. A fix was built, and let old keys make money.** It takes one more fault than progress is promised for, and a second shard that is down.

**How it shows.** In an independent review of [money-x60](money-x60-credits-waited-for-a-shard-that-never-started.md), though it is older than that fix. Shard B has two liars and a dead validator, so it sends no credits until that seat is filled.
Shard C was added and does not start, so the operators retire it. Neither order is ever done.

**Cause.** The seating waits for C, which is listed until it has retired. The retirement waits for B to show that it has heard of it, and B has no five who attest until its standby sits.

**An attempt that failed.** A ledger shard's seating did not wait for a closed shard, once all the others had shown that they had heard of the closing. The seating's own shard hears of it before its seat changes, by the same stream.
The aim was that nobody would take a false credit from the closed shard. The expected failure passed.

But a closed shard is still listed, so clients, archives and the audit believe it. One that was cut off and ran on let three keys leave B, while B's slices to governance were held up.
Those keys and two liars then sent it false accounts. Its final blocks took them, and the balances came to 1,064,000,000 where the supply is 64,000,000.

**Why it is not fixed.** [money-x61](money-x61-a-seat-and-a-rescue-waited-for-each-other.md) exempts a shard that has halted. Nothing shows that a closed one has: it may run, and still believe the key.
As in [meet-x4](meet-x4-two-shards-with-three-faults.md), the wait costs only time, so we kept it.

A narrower rule was not built. An added shard could take nothing from a ledger shard until governance has acknowledged that it has started. Until then a ledger shard's seat would not need to wait for it.
That would change the state roots of every added shard, and leave the same wait for a drained shard that is down.

**What it costs.** Time, and no money. [Go on without](../../../docs/runbooks.md#an-order-is-stuck) the shard that is to retire.

**Tests.** In `client/tests/governed/attesting.rs`, `a_dead_key_beside_two_liars_leaves_once_…` is expected to fail. The test after it takes the way out.
In `standstills.rs`, `a_closed_shard_that_is_still_listed_…` makes money under the rule that failed. It adds up the shards' own balances, and asks no client, archive or audit.
