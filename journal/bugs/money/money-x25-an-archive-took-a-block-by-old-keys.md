# An archive took a false block by keys that it knew to have left (money-x25)

**How it showed.** Three keys leave a shard, and a new archive knows it. They and two liars sign another first block, and a liar is the first to answer. The archive took it.
No true block follows from it, so the archive never had that shard's fares. For a block that was dropped, one old key beside two liars would do ([money-x9](money-x9-three-keys-and-a-dropped-block.md)).

**Cause.** The archive judged a run by the committee of its own height alone.

**Fix** (M5, `archive/follow/follower.rs`). A run by keys that the directory shows to have left counts only if three seats give its last block, or the blocks after it lead to one that the listed keys have signed.
One of three is honest. The second way serves where fewer hold the block. Validators backfill by a like rule ([history-x3](../history/history-x3-old-keys-plant-a-false-past.md)).

At first it looked into a run before it had checked that the run follows its tip. A liar could so send an archive that had caught up back to the first block. Now that is checked first.

**Tests.** `an_archive_that_is_behind_takes_no_false_block_…`, `an_archive_takes_blocks_by_old_keys_from_their_last_two_holders_…` and `an_archive_that_has_caught_up_is_not_led_back_…` in `cli/tests/processes/retirements.rs`.

**Cost.** An archive that is behind a change of keys fetches those runs four times. If fewer than three seats have them, it reads on to the listed keys for each run, so the work grows with the square of its lag.
If no blocks lead there either, it waits: see [history-x6](../history/history-x6-a-silent-peer-above-a-gap.md). With `--accept-gaps` it may then leave out blocks that one or two validators still hold.
None of this was measured. A liar could draw the search out: [archive-x31](../archive/archive-x31-a-slow-false-branch.md).

**What remains.** An archive that has not heard of the change believes the old keys: [money-x26](money-x26-a-node-that-knows-only-the-genesis.md). The last keys of a retired shard have no successors, so they have a rule of their own: [money-x28](money-x28-a-false-past-of-a-retired-shard.md).
