# A seating that only four attest keeps a dead validator's seat empty (meet-x1)

**Open. A fix is possible, and was not built.** It takes three bad validators in one shard, which is one more than progress is promised for.

**How it shows.** Two liars of a ledger shard vote, but attest and relay nothing. An honest validator dies for good just as another is replaced.
The shard still confirms fares, but none of its credits leave, and the dead seat is never filled. Two honest validators that die together
have the same effect with no operator's order: the policy replaces the first, and never the second. An independent review found it.

**Cause.** Three rules meet.

1. A slice needs five attestations ([money-x9](money-x9-three-keys-and-a-dropped-block.md)), and the new committee has four who give one.
2. Governance learns of a seating only from a slice, and changes one seat of a shard at a time (G3). So it never orders the seat that would bring the fifth.
3. A rescue is refused, since the shard is not stalled (G5).

One dead validator beside two such liars is replaced as usual, if no other seat is changing hands. Its standby is the fifth.

**Why it is not fixed yet.** Governance could believe the seating on a certificate, or on three validators' reports, or could order a second seat before it has heard
of the first. Each changes what X5 counts on: that governance knows which keys have left. To allow the rescue of a shard that runs would only save the operators one step.

**What it costs.** Time, and no money. The credits wait in the backlog, and so do reads that must include them.
Start the dead key again, even on an empty disk. If the key is lost, [stop the shard and rescue it](../docs/runbooks.md#an-order-is-stuck).

**Tests.** In `client/tests/governed/attesting.rs`, `a_validator_that_dies_beside_two_liars_during_a_replacement_…` is expected to fail.
The test after it takes both ways out, and every credit lands.
