# A shard that was founded or rescued by the warrant of a dropped block served nobody (money-x27)

**How it showed.** Governance's leader keeps four honest votes for the block that adds a shard, and has it dropped. It is replaced, and the operators give the command again. The seven founders hear no bulletin meanwhile.
The old leader's key and two liars complete the certificate, and show them the dropped block. They founded the shard by its warrant, whose charter has the true committee but another number.
Governance heard that committee confirm, and gave it a third of the accounts. Its riders' fares ended as `unknown`, since clients refuse a warrant by keys that have left unless the directory lists its charter. No money was lost.

A rescue went the same way when the dropped block held the last testimony, and so the charter.

**Cause.** A warrant rests on a certificate, which three keys can complete ([money-x9](money-x9-three-keys-and-a-dropped-block.md)). A validator acted on the first that it was shown, and that cannot be taken back.

**Fix** (G1, `validator/oversight/bulletins.rs`). A validator takes a warrant from a bulletin only once five of governance have each sent it a bulletin that lists that charter. It asks all seven, twice a second.
An honest validator's bulletin is of its own final log, so four keys do not help a thief. The five honest ones are enough. The link shows who sent a bulletin, so no signature is added and no format changes.

We also considered putting the charter's number into a new shard's state. That would find a false founding only afterwards, and do nothing for a rescue.

**Tests.** In `client/tests/governed/standstills.rs`, `a_shard_whose_founders_are_shown_the_warrant_…` was the expected failure. In `a_shard_whose_rescuers_are_shown_the_warrant_…` the thief has four keys,
and its two that still sit then fall silent. It fails if four witnesses are enough. `a_shard_is_founded_and_rescued_while_two_of_governance_are_down` is about stalling.

**The same warrant in a snapshot.** An independent review found a second way in. A shard's state does not hold its charter's number, so a liar could put the dropped warrant
into a true snapshot, or offer one of height 0 under it. A standby that had not heard of the replacement took either, and kept the false charter although its directory listed the true one.
Now a warrant that the directory does not list is refused unless it may be later than that directory, at height 0 too (`Lineage::require_true_warrants`).
`a_standby_takes_no_snapshot_that_brings_the_warrant_…` failed in both ways before. The review also added `a_shard_is_founded_while_the_witnesses_…` and `a_shard_that_was_added_and_rescued_restarts_…`, which found nothing.

**Cost.** A founding or a rescue waits for one more round of questions, which begins within half a second. Each validator that acts on the charter fetches about seven more bulletins.
While fewer than five of governance answer, nobody takes up a charter, where one answer was enough before. That also holds up a standby or an empty disk that joins an added shard, and a validator that catches up across a rescue by blocks.

**What remains.** The rest of a bulletin still rests on its certificate. A thief with five keys of one committee, such as three that have left and two liars, has its witnesses
for a node that has heard of none of those changes: [money-x26](money-x26-a-node-that-knows-only-the-genesis.md). And an honest witness can be misled about its own log: [money-x24](money-x24-catching-up-by-old-keys.md).
