# Two shards with three faults each wait for each other (meet-x4)

**Open. A fix is possible, and was not built.** It takes one more fault than progress is promised for, in each of two committees.

**How it shows.** In each of two shards, two liars vote but attest nothing, and an honest validator dies. Both shards confirm fares. Neither sends a credit, and neither dead seat is filled.
It is what is left of [meet-x1](meet-x1-a-seating-that-four-attest.md).

**Cause.** A key leaves only once every other shard has confirmed that it has set the key aside ([money-x12](money-x12-a-validator-left-behind.md)). That takes a slice, and so five attestations.
Each shard would get its fifth from the seat that waits for the other. To governance, such a shard is like one that is cut off.

**Why it is not fixed.** Governance could take that confirmation from a report with a certificate. But money rests on it, and three keys can certify a block that was dropped
([money-x9](money-x9-three-keys-and-a-dropped-block.md)). Here two liars and the dead validator's disk are three keys. The wait costs only time, so we kept it.

**What it costs.** Time, and no money. Start one of the dead keys again, even on an empty disk. If both are lost, [go on without one of the shards](../../../docs/runbooks.md#an-order-is-stuck).

**Tests.** In `client/tests/governed/attesting.rs`, `validators_that_die_beside_two_liars_in_each_of_two_shards_…` is expected to fail. The test after it takes both ways out.
