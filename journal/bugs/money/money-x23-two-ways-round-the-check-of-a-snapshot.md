# Two ways round the check of a snapshot's keys (money-x23)

**How it showed.** Three keys have left shard A, and a standby that is to take a seat knows it. So it refuses a snapshot by the old keys. But:

1. A liar gave it the snapshot of height 0, which has no signers. It then replayed the log from there, and took a false first block by the old keys as final.
2. One validator was dead, and two liars fell silent until the shard was marked stalled. The standby then took a false snapshot by the old keys.

**Cause.** Height 0 was let through since it is true, though it leaves its taker to believe the first keys. And a rescue needs snapshots by earlier keys, but they were allowed in any stall.

**Fix** (M5, `chain/snapshot/restore.rs`, `validator/catch_up/mod.rs`). The snapshot of height 0 is refused once the directory lists other keys than the first. Earlier keys count in a stalled shard only while
the directory lists its halt, or its committee is a rescue's. They count as before if three members offer the same block.

**Tests.** `a_standby_is_not_sent_back_to_the_genesis_…` and `liars_who_stall_their_shard_…` in `client/tests/governed/stolen_keys.rs`.

**Cost.** If a shard stalls just after a change of keys, before any block of the new ones is known as final, a member without a state needs three peers to offer the same snapshot, or a rescue.

**Since then.** In a rescue, earlier keys count only if a survivor offers the snapshot: see [money-x24](money-x24-catching-up-by-old-keys.md).
