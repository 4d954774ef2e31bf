# A shard that was being added heeded no preview, once two keys had left governance (stops-x30)

It came with the fix of [stops-x12](stops-x12-a-change-that-nobody-counted.md). It took one more fault in governance than progress is promised for, and no money was lost.

**How it showed.** In an independent review of that fix. Two keys have left governance, at any time since the genesis. Another dies beside two liars who attest nothing.
A shard is added after the others have been told to set that key aside, and before all have answered. The dead seat waited for the new shard, and until it was filled no slice left governance.

**Cause.** The new shard knows governance's keys from its charter, but its directory is that of the genesis until a slice brings another. So by the rule of stops-x12 it was two keys behind, and heeded no preview (X5).

**An attempt that failed.** The shard counted from its charter, and nothing else changed. The seat was filled, so a thief could have five keys of the genesis.
A founder that had restarted and lost `acquaintances.json` still judged by the genesis. It erased its key for a false bulletin, or took a snapshot from after a false rescue.

**Fix** (X5, `chain/charters.rs`, `chain/execution.rs`, `validator/oversight/bulletins.rs`). Until an added shard has a directory, the governance that its charter names stands in for the listed one.
The shard counts the keys that leave from there. Its validators believe only bulletins and warrants by that committee or its successors. So the count and the judgement begin at the same keys, as in any other shard.

**Tests.** In `client/tests/governed/attesting.rs`, `also_if_two_keys_have_left_governance_since_the_genesis` was the expected failure.
In `stolen_keys.rs`, `a_founder_that_has_no_directory_yet_…` fails without the rule on bulletins, and `nor_does_it_take_a_snapshot_after_their_false_rescue` without that on warrants.

**Cost.** No format changes, and every block that was valid still is. But the rule decides whether a block is valid, so an added shard's validators must share it.
A founder that has lost its disk too has no charter, and knows no more than any new standby.
