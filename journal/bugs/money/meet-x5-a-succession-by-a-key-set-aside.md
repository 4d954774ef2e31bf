# A key that was set aside could still sign a succession (meet-x5)

**How it showed.** An independent review found it by counting. Shard A has set a key of B aside, and is cut off. The key leaves. With two liars and two validators that were left behind,
it certifies a succession that seats a thief. The thief attests a false credit beside those four, and A takes it.

An honest validator votes only for a valid block, so the two must hold a false state. Five keys of an earlier committee can give them one ([money-x24](money-x24-catching-up-by-old-keys.md)).

Previews ([meet-x2](meet-x2-governances-seat-waits-for-itself.md)) made it worse for governance's keys, since a shard can be two of them behind. Then one such validator is enough.
And no false state is needed to make the second change before the first. Its standby could then attest while it does not sit yet, so that nothing shows it to have heard of the first.

**Cause.** A slice's attestations were counted without the key ([money-x12](money-x12-a-validator-left-behind.md)). The certificates of its successions were counted with it, and they say who may attest.

**Fix** (X5, `chain/execution.rs`). A true succession may need that key's vote, so it still counts. But A knows which change comes next. While a committee holds a key that is set aside,
a slice or page may change its keys in only one way: that key for its standby. Of two such keys, the one that was set aside first leaves first.
So a false branch leads only to keys that truly sit, and the thief has at most four of those.

A shard also heeds no preview by keys of which it has not heard. After `admin go-on-without` it might otherwise expect the second change first, and refuse the true ones for good.

**Tests.** In `client/tests/governed/setting_aside.rs`, `a_key_that_is_set_aside_signs_no_succession_…` and `two_keys_that_were_previewed_…` see the false credit taken without the fix.
They sign for the misled validators. No test misleads running ones that far. `a_shard_that_was_left_out_…` is about stalling.

**Cost.** No format changes. A dead seat of governance can wait for a shard that has missed two changes ([meet-x7](meet-x7-a-preview-after-a-missed-change.md)).
If a replacement is called off and the operators go on without a shard that has not heard, it takes B's next keys from governance's stream, and not from B.
After `admin go-on-without`, a false preview can make that shard refuse governance's true successions until it is rescued. That takes four keys, and five could give it any order.
