# An archive ended a living shard on another shard's copy of the directory (money-x44)

**How it showed.** In an independent review. Five keys have left shard B, and an archive has not heard of that yet. They sign a copy of the directory in which shard A has retired.
The archive marked A as ended in its database, and hearing governance did not undo that. An archive signs for all blocks of a shard that it has ended, so A's validators would have dropped blocks that it never had.
Another copy listed keys of A that the archive knew to have left, and it took their blocks.

**Cause.** Only governance speaks for the network (G1). But the archive went by its client's newest directory, which may be a ledger shard's copy.

**Fix** (G1, `archive/follow/`). An archive judges retirements, blocks and snapshots by governance's own directory. A copy also names whom to dial. So while one gives a shard other members or another end, the archive
takes nothing of that shard, and counts no seat's word.

**Tests.** `no_shard_is_ended_by_a_ledger_shards_copy_…` and `nor_does_such_a_copy_bring_back_keys_…`, in `archive/tests/archive/salvage.rs`. The false copy comes in the client's checkpoint.
`client/tests/governed/old_keys.rs` shows that a client takes one from a liar, and keeps it there.

**Cost.** When a seat changes hands, that shard's archive may pause until its client has asked governance, which it does a second after such news. If governance goes down just then, it waits until governance is back, and warns. Validators keep the blocks for a listed archive meanwhile.
