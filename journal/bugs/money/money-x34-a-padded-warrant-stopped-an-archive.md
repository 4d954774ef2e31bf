# A padded warrant made an archive's checkpoint unreadable (money-x34)

**How it showed.** As in [money-x31](money-x31-a-detour-spoilt-every-snapshot.md). An archive's client is shown a warrant by governance's present keys, in which the old keys have padded their succession.
The archive followed the added shard, and at its next start it stopped, since it could not read its checkpoint. Validators drop the blocks that an archive has signed for, so it might never have gone on without a gap.

**Cause.** The archive kept the successions that its client had been shown first. A client needs only that they lead to the keys which sit.

**Fix** (M5, `archive/follow/follower.rs`). The archive makes every warrant anew from a snapshot of governance, whose state covers its successions. It did so before only for a founding by keys that had left.

**Test.** `old_keys_of_governance_that_pad_their_succession_…`, in `cli/tests/processes/retirements.rs`. It is about a founding. A rescue's warrant comes the same way, and has no test with a thief.

**Cost.** An archive fetches governance's state for each added shard and each rescue, and waits there while no validator of governance answers.

**Since then.** The same is done for the snapshot after a gap: [money-x37](money-x37-false-warrants-in-a-base.md).
