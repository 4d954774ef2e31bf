# One silent peer kept the blocks below a gap from being copied (history-x6)

**How it showed.** An independent review made one unarchived block lost, and had one validator ignore questions about the past. A standby fetched the
blocks above the gap and none below it, though six peers offered them. So their copies dwindled for as long as the archive was behind.

**The cause.** Below a lost block any certificate was believed, even by old keys. To keep that rare, it was done only once every peer had said that it lacked the block.

**The fix.** Old keys are no longer believed there ([history-x3](history-x3-old-keys-plant-a-false-past.md)). So a validator goes on below the gap though two peers are silent.

**Tests**, in `governed/history.rs`: `blocks_below_one_that_is_lost_are_copied_though_one_peer_is_silent` and
`three_holders_below_a_gap_are_believed_though_two_forge_and_one_is_silent`.

**What is left, and why no rule can mend it.** Take blocks that lie below a gap, were signed by keys that have left since, and lie above every hand-over that anybody holds below
that gap. If fewer than three sitting validators hold them, they are not copied. Compare two cases:

1. Two honest validators hold those blocks, and the other five have lost them.
2. All have lost them, and two liars have made up others, with five keys of that committee.

In both, two peers offer well-certified blocks and five say that they have none. Nothing that the newcomer trusts tells them apart: the hash chain ends at the gap, and a proof under a
later header's root of history needs the hashes of the lost blocks, of which only the last is known. So whoever copies the blocks in the first case stores a false past in the second.
Ridgeline stores none. The newcomer does not count those blocks as lost either, so their holders keep their seats. An archive that knows of the change of keys cannot tell the two cases apart either, and takes neither
([money-x25](../money/money-x25-an-archive-took-a-block-by-old-keys.md)). They go only with the
last disk that holds them ([history-x2](history-x2-the-last-holder-is-down.md)).

That shows that no rule can copy all such blocks and store no false one. It does not show that none of them can be proved. If just one block is lost, its hash is known, and the next
header's root of history would vouch for a peer who has the hashes of all earlier blocks. Ridgeline does not use that.

`two_liars_with_old_keys_cannot_plant_a_block_that_nobody_else_has` plays the second case. `two_holders_below_a_gap_keep_their_seats_and_their_blocks_are_copied` plays
the first, and is expected to fail at the copying.

**What it cost.** Before, such blocks were copied if every peer answered. Now, in either case, no seat of that shard changes hands until the archives have signed past them.
