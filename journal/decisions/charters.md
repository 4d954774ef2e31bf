# Committees without a predecessor

**Problem.** A new shard and a rescued one have committees that no earlier committee signed for. Clients, snapshots and saved
receipts must trust them from the genesis. And governance must reach validators whom no stream can: standbys, and
survivors whose shard makes no blocks.

**Options.**
- Trust the directory, from wherever it came. A saved receipt would then carry all 24 KB of it, and a snapshot's only
  witness for its own committee would be itself.
- A record in a block of governance. Those are forgotten after a minute, and a newcomer may come much later.
- Charters in the directory, under a Merkle root of their own, so that any later header of governance proves one. Chosen.
  A new shard begins in epoch 1, so that the ordinary question "what follows epoch 0?" fetches its warrant.

**Standbys do not run governance's chain.** That was the first plan, but the disk would then hold one shard's log and
voting state and need another's, with a crash possible in between. A standby asks for the certified directory instead, and
writes nothing until it knows its shard. The same bulletin tells survivors to halt, and leavers to erase their keys.

**The start of a rescue has no certificate.** If only a client saw it, no validator can show one. Making it final by the
warrant would leave a tip without a certificate, which reads, slices and snapshots all assume. So it is the lock with which
the new epoch begins, and becomes final with its first child.

**What that broke.** A view change before that child opens on the start, and validators then committed to it: a final
certificate of the new epoch for a header of the old, which stopped the process. An ordinary epoch's origin is final already,
so it had never mattered. `a_rescue_may_start_from_the_end_of_an_epoch` found it. Nobody commits to an origin now.

**A wrong guess.** The stories first ran without checking signatures, for speed. Newcomers then took their seats' former
holders' votes for their own, and declared their disks old (R1). They now check each signature once for the whole network.
