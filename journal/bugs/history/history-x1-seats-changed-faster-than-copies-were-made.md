# Seats changed hands faster than copies were made (history-x1, archive-3)

**How it showed.** An independent review of the backfill found four ways past it, and one way to abuse it, on whole networks in memory.

| What happened | The fix |
|---|---|
| With the archive down and a slow backfill, each validator was down for 16 s in turn. The policy replaced all seven at once, and the first blocks were gone, though no disk was lost | A shard gives a failed seat to a standby that still backfills only once in half an hour. The next waits for its backfill |
| A standby of a stalled shard said that it was ready, and took a live validator's seat when the shard resumed | It says that it backfills. A rescue never looked at that report |
| A standby gave up when all but two peers lacked a block, so the last holder lost its seat if its answers were lost | It gives up only when every peer has said that it lacks the block |
| After `add-archive` on pruned logs, peers named their pruned blocks one at a time. The standby gave up after 32, and fetched nothing | A validator remembers how far it has released its log |
| A liar kept its seat for up to an hour while a standby backfilled, or claimed to | Misconduct counts as death does, in its own seat and in others |

**Tests.** `governed/history.rs` in `client`, and the last three of `governance/archives.rs` in `governance`.

**What it cost.** The second failed seat of a shard within half an hour waits for its standby's backfill: seconds while the archives are well,
and up to half an hour if they are far behind or that standby lies. If blocks are lost for good and a peer keeps silent, a validator that is well
cannot be replaced until the archive has signed past the gap (`--accept-gaps`) or is removed, and its standby is dismissed after an hour.
Governance's state has one more field for each shard.
