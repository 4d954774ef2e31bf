# A slow liar's snapshot holds up an archive that accepts a gap (archive-x32)

**Open.** It costs time, and no answer is wrong.

**How it shows.** An archive with `--accept-gaps` has lost blocks. A liar with five old keys, or the last five of a retired shard, offers a false snapshot that is older than the true ones.
The archive reads on from it to prove it, and the liar gives one block every second or two. The branch can reach the height at which those keys left, or that of the retirement notice.
Until then the archive writes nothing of that shard. The liar has three such tries.

The same goes for the blocks after a snapshot at which no gap can end. And in a retired shard, a liar needs no old keys to put off the gap: it gives one true run, and then any blocks, slowly.

**Why there is no limit.** Until its last block, a false branch looks like a true one from the only validator that still holds it, over a slow link. To go on from a later snapshot puts those blocks in the gap for good.
The limit of [archive-x31](archive-x31-a-slow-false-branch.md) gives nothing up: it only lets another seat go first. Here that would be the loss. No limit was built.

**What to do.** If an archive that accepts gaps stays behind on one shard, and keeps fetching from one address, block that address. Destroy keys that have left.

**Test.** `a_slow_liar_with_a_false_base_does_not_hold_the_archive_up`, in `archive/salvage.rs`, is an expected failure. It shows the case of a retired shard.
