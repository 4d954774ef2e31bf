# A base from the middle of a move put kept blocks in the gap (archive-x20)

**How it showed.** In an independent review of the fix for [archive-x2](archive-x2-a-gap-that-is-too-wide.md). A shard had not heard from governance while a bucket left it and came back,
and all seven had their base from that moment. An archive with `--accept-gaps` fetched that base again and again. It did not hang: after about two minutes it went on from the present, without
the blocks that the validators kept.

**The cause.** No gap can end at such a state, since readers could not follow the bucket across it. The archive asks again, which is right for the present state. But a saved
snapshot is the same every time, so it only used up each seat's three tries.

**The fix.** The archive executes the blocks after such a snapshot, and writes none, until the move is over. The state that it reaches counts as one more offer, and the seats are asked for their next snapshots.
The oldest wins, as before. To take the state that it reached at once would let a liar's base carry it past the honest ones.

**Tests**, in `archive/salvage.rs`: `a_base_from_the_middle_of_a_move_does_not_put_the_later_blocks_in_the_gap` fails without the fix.
`a_liars_base_from_the_middle_of_a_move_does_not_widen_the_gap` fails if that state is taken at once.

**What it cost.** The archive holds one more state of that shard in memory meanwhile. A state needs a certificate, so the gap can reach to the end of the run in which the move ends: up to 1,024 blocks more.
