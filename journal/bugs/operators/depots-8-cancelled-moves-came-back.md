# `cancel-moves` said done, and a filling shard ordered its moves again (depots-8)

**How it showed.** An independent tester of the operator's tools cancelled during a `refill`. The shard still went from under 1,000 buckets to 5,461.

**Cause.** Since the fixes of admin-11 and surge-2 a shard stays filling until it has its share. The cancellation left that role.

**Fix.** Under rules 6 the plan also marks every filling shard as serving, which calls its decision off. `admin rebalance` gives it its share later.

**Cost.** None.

**Test.** `cancelling_the_moves_calls_off_a_shard_that_still_waits_for_its_share`, which failed before.
