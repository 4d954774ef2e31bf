# `add-shard` said done, and the shard got no bucket (admin-11)

**How it showed.** An independent tester of the operator's tools found it. With the donor stalled for some seconds, the shards ended with 16,384 and 0 buckets.

**Cause.** A filling shard became a serving one whatever had been planned for it, and silent donors were passed over.

**Fix.** Under rules 6 it stays filling while it is short and a silent donor has buckets to spare. `rebalance` names that donor, where it said that nothing would change.

**Cost.** Under rules 5, run `admin rebalance` afterwards.

**Test.** `a_shard_that_is_added_while_its_donor_stands_still_…` in `processes/interrupted.rs`.

**It fails without the fix.** A review took out the wait for a silent donor, and the decision was done without the shard's share.
