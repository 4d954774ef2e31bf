# A seating that only four attest kept a dead validator's seat empty (meet-x1)

**How it showed.** Two liars of a ledger shard vote, but attest and relay nothing. An honest validator dies for good while another is being replaced.
The shard still confirmed fares, but none of its credits left, and the dead seat was never filled. Two honest validators that died together beside those liars
had the same effect: the policy replaced the first, and never the second. An independent review found it. It takes one more fault than progress is promised for.

**Cause.** A slice needs five attestations ([money-x9](money-x9-three-keys-and-a-dropped-block.md)), and only four gave one. Governance learned of a seating only from slices,
and changes one seat of a shard at a time (G3). So it never ordered the seat that would bring the fifth.

**Fix** (G3, `governance/seats.rs`, `protocol/health.rs`). A seating needs two confirmations from its own shard. Three health reports can now stand in for each.

- *That the shard has set its own key aside.* No money rests on that. It only keeps the shard's slices flowing.
- *That the seat has changed hands.* The key leaves on this word, and X5 counts on five of the new committee having seen the change ([money-x12](money-x12-a-validator-left-behind.md)).
  So each report carries a header that names the new keys, with a certificate by five of them. The liars' votes count there, and without a liar's vote the shard would not run.

Governance believes only the committee that it has ordered. It takes no entry of the shard's stream that way.

**Tests.** In `client/tests/governed/attesting.rs`, `a_validator_that_dies_beside_two_liars_during_a_replacement_…` was the expected failure. It and `two_validators_that_die_together_…` wait in vain without the second kind of report,
and `so_is_one_that_dies_before_…` without the first. In `setting_aside.rs`, `a_seating_ends_on_reports_only_if_…` sees the key leave if the certificate is not checked.

**Cost.** A report has two more fields, and about 1.2 KB more between a change of seats and its news. So governance has new state roots.
The credits still wait until the dead validator is replaced. Two such shards at once wait for each other ([meet-x4](meet-x4-two-shards-with-three-faults.md)).
