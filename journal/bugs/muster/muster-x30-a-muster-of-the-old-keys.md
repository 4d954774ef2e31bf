# A muster of the old keys cleared an old disk for the new ones (muster-x30)

**How it showed.** In an independent review of [money-x38](../money/money-x38-a-rejoin-on-another-branch.md). Two honest validators of B miss a replacement. Two others sign on under the new keys. Then their machines reboot, with `data/` from before the change.
The key that has left and two liars answer their muster, as if the change had never come. Then the liars give a true snapshot, from a few seconds ago, to one of the two and to both that missed the change.

Those five fork the true log under the true keys. The shards held 64,000,001 of a supply of 64,000,000. That happened even though both still had the newest `acquaintances.json`.

**Cause.** The new committee has two liars and two old disks, which R4 allows. But the muster asks the old committee, where the key that has left is a fifth fault. The validator stayed cleared in every later epoch.

**A first fix was not enough.** A validator that had heard of later keys was cleared for the muster's epoch only. One that had lost the news too still made money. That fix is gone.

**Fix** (R6, `consensus/voting.rs`). A muster clears a validator only for the `signers` that answered it. The voting state keeps their hash, and the validator is in doubt again once its log has others, by blocks or by a snapshot.
Meanwhile it takes part, and goes on asking for its rejoin. That clears it for later keys too, but only on the branch that holds it (R3). So the rule needs no news of any change.

- **Why a vote for the change would not do.** The key that has left, two liars and two old disks are five. By our reading they can make the very block that changed the keys final again, after the muster. Only a nonce shows that a log is new.
- **The race with a seating.** A validator asks the leader of each view that it enters, while it still musters. A leader now asks itself too. So the rejoins are with an honest leader before the muster ends, as a rule.
- **`trust-disk`** needs no such rule, since a disk that is wrongly trusted counts as a liar (R4). It does not lift the rule from an earlier muster: the newest disk may hold a false one.
  Once the keys have changed and the doubt is back, the word ends it like any other. So it must not be given for a disk that was put back before its muster either.

**Tests.** In `client/tests/governed/standstills.rs`, `a_muster_of_the_old_keys_clears_no_old_disk_for_the_new_ones` and `nor_if_the_news_of_the_new_keys_has_gone_with_that_disk` make money without the fix. The second was the expected failure.
`nor_does_the_rejoin_that_follows_that_muster` lets the false branch hold the rejoin.
`power_cuts.rs` cuts the power before and during a replacement. Two validators die as soon as the muster ends, and the shard stops if the rest do not rejoin.

The [model](../../../model/README.md) has one committee in a muster, and does not cover this rule.

**Cost.** The voting state takes 1 byte more, or 33 between a muster and its rejoin, so the log's format changes. No message changes.

- A power cut now costs each validator a rejoin, as any other reboot does, and ends an epoch or a few. Those [do not count against it](muster-x32-power-cuts-replaced-a-sound-shard.md) (G4).
- [A seating can overtake the rejoins](muster-x31-a-seating-overtakes-the-rejoins.md), if they are lost or a lying leader leaves them out. Those that it overtakes are in doubt again. Without five others that work, the shard then waits for all seven of the new committee, or for `trust-disk`.
  Liars gain little by that: they could have kept the first muster waiting.
- A lost disk that a muster has cleared gives no testimony until its rejoin is final. If its machine reboots before then, it may need the operator's word again.
  In simulation, three such disks could not be a rescue's survivors if the other four were destroyed 5 ms after the muster. After 20 ms they could.
