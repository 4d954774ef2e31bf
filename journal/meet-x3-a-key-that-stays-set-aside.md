# A sound key stays set aside while a third shard is down (meet-x3)

**Open. A fix is possible for a ledger shard's key, and was not built.** It came with the fix of [money-x12](money-x12-a-validator-left-behind.md), which was the worse bug.

**How it shows.** A sound validator of B is to be replaced. Shard C stalls before it has confirmed that the key is set aside, and before it is marked.
Two others of B then attest nothing. B still confirms fares, but its credits to A wait for C, though B has only two faults and A has none.
If the key is governance's, no shard that has set it aside hears governance any more. So C's rescue waits too, since A cannot hear of the halt.
The simulator finds that by itself: `ridgeline-lab sim --seeds 5406911`.

**Cause.** A has set the key aside, so B has four attestations that count there. The fifth would come from the standby, whose seat waits for C. The seating cannot be called off.

**Why it is not fixed yet.** Governance could tell the shards to count the key again. That needs another order, and confirmations that say which attempt they belong to:
a late one from the first would let the key leave while it counts. It would not help with a key of governance, since the order could not be attested.

**What it costs.** Time, and no money. It ends when C or one of the two is back, or C is rescued, unless the key is governance's. [Going on without C](../docs/runbooks.md#an-order-is-stuck) ends it in either case.

**Tests.** In `client/tests/governed/attesting.rs`, `a_shard_that_drops_out_as_a_sound_key_is_set_aside_…` is expected to fail.
The test after it rescues C, goes on without it if the key is governance's, and sees every credit land.
