# A seating can overtake the rejoins that follow a muster (muster-x31)

**Open. No fix was built.** It is the price of [muster-x30](muster-x30-a-muster-of-the-old-keys.md), and costs only time.

**How it shows.** In an independent review of that fix. A shard loses power while an order to seat a standby is on its way. All seven come back and muster.
The next two leaders are liars. They leave the rejoins out, let the seat change hands, and fall silent. The shard stops, although five honest validators run with their newest disks.

**Cause.** A muster clears a validator only for the keys that answered it (R6). So the four honest ones that stay are in doubt again. They are too few to make a rejoin final, and a second muster needs the liars.

**Why it is not fixed.** To go on under new keys on the old keys' muster is what made money in muster-x30. Voters could refuse a seating until their rejoins are final.
But the muster may have adopted that very block, and then they cannot refuse it. The liars gain little, since they could have kept the first muster waiting.
With no seating on its way, two such leaders held the rejoins up for 120 ms in simulation.

**What it costs.** The shard waits for all seven, or for [`trust-disk`](../docs/runbooks.md#a-shard-waits-after-a-reboot).

**Tests.** In `client/tests/governed/power_cuts.rs`, `two_liars_cannot_stop_the_shard_by_…` is expected to fail. In the test before it all seven answer, and the shard goes on.
