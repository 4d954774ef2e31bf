# A shard that a thief had taken could retire every other shard's keys (money-x42)

**How it showed.** In an independent review of [money-x26](money-x26-a-node-that-knows-only-the-genesis.md). Old keys of governance can give orders to a shard that the operators went on without, and so give its seats to a thief.
Five of B's keys then confirm to governance that A's validators sit in B, and next that they have left. All seven of A erased their keys, though A had missed nothing. B could also name the thief's keys as A's committee.

**Cause.** Governance listed any committee that a shard confirmed, of any shard and with any members.

**Fix** (X5, `governance/seats.rs`). A shard's word counts only for its own committee, and only with the members that governance has listed, or with the one seat changed that it has ordered.

**Test.** `a_shard_that_a_thief_has_taken_retires_no_key_of_another`, in `client/tests/governed/setting_aside.rs`. It signs with five of B's keys. No test leads a running shard from the false orders to that point.

**Cost.** No format changes, but governance's validators must share the rule. Whoever holds five seats of a shard can still send false credits.
