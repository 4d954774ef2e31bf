# Governance's third seat waits for slices that only that seat could attest (meet-x2)

**Open. No fix was tried.** It takes three bad validators in governance, which is one more than progress is promised for.

**How it shows.** Two liars in governance vote, but attest and relay nothing. Governance replaces two others of its own while shard A is switched off.
Then an honest one dies for good, and A comes back. The dead seat waits for A, though A is well. A has stood still, so it takes no credits either.
An independent review found it.

**Cause.** A third seat waits until every shard has heard of the last two keys that left ([money-9](money-9-money-from-old-keys.md)). A can hear of them only
in a slice of governance. That needs five attestations ([money-x9](money-x9-three-keys-and-a-dropped-block.md)), and the fifth would come from the seat that waits.

**Why it is not fixed yet.** To fill the seat regardless lets three keys leave the committee that A knows, and with the liars they could sign anything for A.
To send A the news with four attestations is no better: the two keys that have left and the liars are four.

**What it costs.** Time, and no money. Governance reaches no shard's log meanwhile, so no order is carried out. Start the dead key again.
If it is lost, [go on without A](../docs/runbooks.md#an-order-is-stuck), at the risk that this always has.

**Tests.** In `client/tests/governed/attesting.rs`, `a_dead_seat_of_governance_beside_two_liars_…` is expected to fail.
The test after it goes on without A, and the credit lands.
