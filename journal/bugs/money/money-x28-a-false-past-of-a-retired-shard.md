# The last keys of a retired shard could give an archive a false past (money-x28)

**How it showed.** A shard retires before an archive has its blocks. A thief has five of the shard's last keys, and answers at one of its addresses.
The archive knew of the retirement, and stored the thief's blocks. With `--accept-gaps` it also went on from the thief's snapshot.
If it had false blocks from before it heard of the retirement, it went on closing days and denying true fares by them, even once it had recorded a gap.

**Cause.** Blocks by old keys must lead to the keys that the directory lists ([money-x25](money-x25-an-archive-took-a-block-by-old-keys.md)). For a retired shard those are the stolen ones.
The notice of the retirement has the true root of the shard's history. But the archive compared that only at the notice's height, and a thief can stop short of it.

**Fix** (G2), in two parts.

- **Once it knows of the retirement** (`archive/follow/notice.rs`), the archive stores no block, and uses no snapshot, until it has read on to the notice's height and found the root.
  Each seat has its own search, 3 s at a time. The search that succeeds keeps its hashes, and its first 16 MB of blocks, since the validators may leave.
- **Before it knows** (`archive/scribe/marks.rs`), it keeps noting how far it has written the shard. A later header of governance confirms that mark, if the shard has not retired.
  From when it hears of the retirement until the notice proves its blocks, it answers as of the confirmed mark. If it ends the shard with a gap, the gap reaches back to that mark.
  If a newer gap hides the root, it records one more, up to the present.

**What does not help.** Three seats that agree prove nothing, since the thief has five keys. Validators list the hashes only of blocks that they still remember, and prove no older block in their history.
A later header holds the root of the earlier ones, but to tie a block to that takes the hashes between, which are lost with their blocks.

**Tests.** `an_archive_takes_no_false_block_by_the_last_keys_of_a_shard_…` and `an_archive_notes_how_far_…` in `cli/tests/processes/retirements.rs`. In `archive/salvage.rs`, `a_false_base_by_the_last_keys_…`,
`false_blocks_by_the_last_keys_…` and `a_true_base_of_a_retired_shard_…`. In `archive/retirements.rs`, `false_blocks_that_…` and `a_false_state_above_the_notice_…`.

**Cost.** None of it was measured.

- True blocks of a retired shard are not taken if a later one, up to the notice's height, cannot be had. They cannot be told from a thief's. That is so too if the validators leave during the search.
- Beyond the first 16 MB, blocks are fetched again after the search. If the validators leave just then, the rest is lost, though it was proven. A long search is made by up to seven seats side by side, and again after every 524,288 blocks, so beyond that the reading grows with the square of the lag.
  So give an archive a key: validators then stay until it has everything.
- A gap at a retirement also takes in the true blocks since the confirmed mark. Their rows stay, but are not shown ([archive-x37](../archive/archive-x37-false-rows-were-shown.md)).
  That is about the last half minute before the archive stopped following, or more if governance was silent. For the marks, an archive asks governance for its directory every 5 s.
- An archive that catches up with a retired shard says that it is behind on it until it has all of it.
- A liar can put off an accepted gap by giving blocks slowly: [archive-x32](../archive/archive-x32-a-slow-liars-snapshot.md).
- The database has a new table, `marks`, and a new column in `shards` and in `gaps`.

**What remains.** Until an archive hears of the retirement, it believes the keys: [money-x26](money-x26-a-node-that-knows-only-the-genesis.md). It shows false rows until then,
though their receipts fail against the notice. Restore such an archive from another. A mark goes by the archive's clock, which must not be more than 10 s behind governance's.
