# A passing failure put kept blocks in the gap (archive-x22)

**How it showed.** In an independent review of the fix for [archive-x20](archive-x20-a-base-from-the-middle-of-a-move.md). An archive with `--accept-gaps` went on from the present,
without the blocks that the validators kept, in four cases:

- They gave their present state, but refused three requests for a saved one.
- Its own clock was behind the base's date for 20 s.
- The base was made while the shard's clocks were a year ahead.
- They refused blocks for a moment, while it executed past a base from the middle of a move.

**The cause.** Each seat has three tries, so that a liar cannot keep the archive busy. Failures that were no seat's fault used them up too. In the last case the base was dropped after 21 misses, whatever their reason.

**The fix.** A round in which more than two seats fail to answer costs no try. A base that is dated in the future is held until the archive's clock reaches it. If a later state
is not in the future, the shard's clocks were the wrong ones, and the archive executes past the base, as it does past a move. It gives that up only if three seats say that the blocks are gone.

**Tests**, in `archive/salvage.rs`. Each fails without its part of the fix: `validators_that_are_all_busy_for_a_while_do_not_widen_the_gap`,
`an_archive_whose_clock_is_behind_for_a_while_does_not_widen_the_gap`, `a_base_from_clocks_that_were_ahead_does_not_put_the_later_blocks_in_the_gap` and
`validators_that_are_busy_while_a_move_is_passed_do_not_widen_the_gap`.

**What it cost.** The archive stays behind for as long as it waits, says why, and holds one more state of the shard in memory.

**What it left.** A base that only silent validators hold is still given up ([archive-x23](archive-x23-a-base-that-only-the-silent-hold.md)).
So was one whose every fetch broke off ([archive-x24](archive-x24-fetches-that-all-break-off.md)). The wait for the clock could hold up a retired shard ([archive-x25](archive-x25-a-retired-shards-base-in-the-future.md)).
