# A new archive did not wait for governance (archive-x30)

**How it showed.** An archive starts without a checkpoint, and a liar answers before governance does. Three keys that have left and two liars sign another first block. The archive took it, and never had that shard's fares.

**Cause.** A client takes no answer until it has heard governance ([clients-17](../clients/clients-17-a-new-client-and-old-keys.md)). But an archive checks blocks itself, and did so by the genesis meanwhile.
It would have taken a warrant by old keys of governance from its client then too, and the client kept such a warrant ([clients-x15](../clients/clients-x15-a-false-rescue-that-stayed.md)).

**Fix** (G1, `archive/follow/follower.rs`). An archive takes no block, snapshot or warrant until its client has a directory from governance, itself or through a checkpoint.

**Test.** `a_new_archive_takes_nothing_before_it_has_heard_governance`, in `cli/tests/processes/retirements.rs`. It shows the false block. No test shows a false warrant to a whole archive.
The archives of `archive/tests/archive/salvage.rs` now all start with a checkpoint, since nobody gives them a directory.

**Cost.** An archive that has no checkpoint of its client archives nothing while governance is down, or while its own clock is over 10 s ahead, and warns. Validators keep the blocks for a listed archive meanwhile.

**What remains.** An archive whose checkpoint is from before the keys left believes them until it hears governance, and five old keys of governance can speak for governance:
[money-x26](../money/money-x26-a-node-that-knows-only-the-genesis.md).
