# A shard that is being added heeds no preview, once two keys have left governance (stops-x30)

**Open.** It takes one more fault in governance than progress is promised for. No money is lost.

**How it shows.** In an independent review of [stops-x12](stops-x12-a-change-that-nobody-counted.md). Two keys have left governance, at any time since the genesis. Another dies beside two liars who attest nothing.
A shard is added after the others have been told to set that key aside, and before all have answered. The dead seat waits for the new shard, and until it is filled no slice leaves governance.

**Cause.** The new shard knows governance's keys from its charter, but its directory is that of the genesis until a slice brings another. So by the rule of stops-x12 it is two keys behind, and heeds no preview (X5).

**Why it is open.** Without that rule the seat is filled. But a shard that is exempt from it would let any number of keys leave the governance that its directory lists, as in stops-x12.
The shard could count from its charter instead, which has not been tried. A validator that has no bulletin yet still judges one by the genesis, so that is not plainly safe.

**Way out.** [Go on without the new shard](../docs/runbooks.md#an-order-is-stuck). It then starts as usual.

**Tests.** In `client/tests/governed/attesting.rs`, `also_if_two_keys_have_left_governance_since_the_genesis` is the expected failure. The test before it passes with one key, and the test after it takes the way out.
