# Governance's dead seat waits for slices that only that seat could attest (meet-x2)

**Open. No fix was tried.** It takes three bad validators in governance, which is one more than progress is promised for.

**How it shows.** Two liars in governance vote, but attest and relay nothing, and an honest one dies for good. The dead seat waits for every ledger shard, though all are well.
One that has stood still takes no credits either. An independent review found it, when only a committee's third replacement waited. Now the first does.

**Cause.** A seat changes hands only once every shard has set its key aside ([money-x12](money-x12-a-validator-left-behind.md)). A shard can hear of that only
in a slice of governance. That needs five attestations ([money-x9](money-x9-three-keys-and-a-dropped-block.md)), and the fifth would come from the seat that waits.

**Why it is not fixed yet.** To fill the seat regardless brings money-x12 back for governance's keys. To send the news with four attestations lets two liars,
and two honest validators that they have misled, speak for governance.

**What it costs.** Time, and no money. Governance reaches no shard's log meanwhile, so no order is carried out. Start the dead key again.
If it is lost, [go on without each shard](../docs/runbooks.md#an-order-is-stuck), at the risk that this always has.

**Tests.** In `client/tests/governed/attesting.rs`, `a_dead_seat_of_governance_beside_two_liars_…` is expected to fail.
The test after it goes on without the shards, and the credit lands.
