# Keeping final blocks fetchable

**The problem.** A run of final blocks is proven by the certificate of its last block, so it can end only at a block that
has one. A leader chooses which blocks get one. An independent review had a leader lock 18 full blocks and finalize only
the last: 27 MB, against a frame of 16 MiB and a longest read of the log of 4 MiB. Every validator then said that block 1
was gone. An archive would have stopped there, and validators were sent for snapshots that they did not need.

| Option | Why or why not |
|---|---|
| read more of the log | the run still fits no frame; the review had tried it |
| send a run in pieces, each with the headers up to the certificate | needs no bound, but the receiver holds final blocks that it cannot finalize, and validators, the archive and the lab would each need that second state. Not built |
| followers stop voting at so many bytes that are not final | what the review tried. It is not enough: see below |
| **nobody holds more than one run above its final block, by any route** | chosen |

**Why a bound on votes is not enough.** A validator logs only the certificates that it is given. A liar can give one that
is behind twelve true blocks by hash and only the last certificate, and that validator's log then has a gap that it cannot
serve. Honest peers widened gaps too: a run ended at the first certificate *beyond* 256 KB, so each copy of a log could
have gaps 256 KB wider than the one that it was copied from.

**The rule** is an invariant: in every honest log, certificates are at most 15 MiB and 1,024 blocks apart.
- Nobody proposes or votes on top of 6 MiB that are not final, so a block with an honest vote is within 8 MiB of a
  certificate which that voter has.
- Nobody takes a longer run, or holds more by hash. It gets the nearer certificate first.
- A run ends at the last certificate within 256 KB, or else at the first. So it is never longer than the server's own gap.
- The certificate of a snapshot is logged too, because the log may hold blocks below it.

The room between 8 and 15 MiB is for rescues, whose start becomes final only with its first child. That child is the one
exception to the rule: it gets a vote however far the start is above the voter's final block, since nothing else could end
the rescue. So it [must be empty](../bugs/rescue/rescue-x3-a-run-after-a-rescue.md), and the last 256 KiB of a run are kept for it. An honest leader has at
most 4,096 transfers in flight, which is under 1 MB. It tells its followers of finality with every block over 512 KB, so that
the bound does not slow it.

**A wrong guess.** We took the fix for whole when the review's reproduction passed. Our own story also asked that nobody
install a snapshot, and four did: blocks left memory by count, while their certificate waited up to two seconds to share
a vote's sync.

## Whose word to take that we are behind

One heartbeat that claimed the largest height had its hearers fetch 22 runs a second for ever.

| Option | Why or why not |
|---|---|
| drop a claim when nobody makes it any more | the liar keeps making it |
| stop believing a peer that does not answer | it answers, with each block as it comes |
| stop believing a peer until its claim comes true | it claims 30 blocks more than it has, which always comes true |
| **believe three peers; believe fewer only when stuck** | chosen: one of three is honest, and a validator that agreement keeps up to date needs nobody's word |

Blocks that come by fetching do not count as progress, or a boaster could keep its hearer looking healthy. The price: when
only one or two honest validators are ahead, the others wait 1.25 s before they ask. Before, they waited for the next
heartbeat, which comes once a second. A boaster that really delivers each block before agreement does is still asked for the
next, which costs what the certificates that it may send anyway would. The first three options were argued, not built; the story plays both boasts.

## L4 in detail

[The manual](../../docs/protocol.md) states the rule. These are its steps and constants, under rules 8.

- **L4 Everything is resent** until it is answered or obsolete. Whoever is behind gets the certificates and blocks that
  it lacks from any peer. A message is verified before it displaces or deduplicates another's. While the leader spaces its blocks (L1)
  and needs no help, a straggler fetches them only about three times as fast as they were made, and takes no fares or reads. A `Suspect` hurries it. After a pause
  there, it drops what waited below the newest final certificate. Blocks with an honest vote are skimmed: only the tip's state is hashed and checked.
  - *Patience.* The wait for a slice, a run, a branch or a part of a snapshot doubles while tries fail, up to what it would take at 128 kbit/s, or a minute. Quick answers bring it down.
    A late run still counts. A proposal of over 8 KiB goes again only once its receiver has answered a later call, and so never while it is queued.
  - *Runs.* Final blocks travel in runs, each with the certificate of its last block. Nobody holds more than 15 MiB or
    1,024 blocks above its final block, by any route. So every log has certificates at most that far apart, and every
    run fits a frame. The last 256 KiB are kept for the first blocks after rescues (G5), which are empty. A run is taken only from a peer that was asked for one.
    It is cut at 256 KiB. For a validator or an archive of a faster shard it holds half a second's blocks, up to 2 MiB, since one run a round trip must outpace the shard.
  - *Claimed heights.* A validator fetches when three peers say that they are ahead. It believes fewer only while it takes
    no part in agreement, or when agreement has brought it no final block for 1.25 s. That blocks are gone, so that it needs a
    snapshot, it believes of three peers; or of one, if its shard is marked stalled or its tip has not moved for 20 s.
  - *Keys that have left.* A validator that has heard of later keys of its shard sets aside every final certificate by earlier ones (M5). It takes one once three
    holders of the later keys say that its block is in their final logs, or a survivor sends it in a rescue (G5). If they have forgotten the block, or its tip has stood for 20 s, it takes a snapshot.
  - *Bounds.* Of the certificates that wait for their blocks, the highest final one is never dropped. No fetched block is kept
    at or below the tip.
  - *Snapshots.* Installing one keeps the blocks above it that descend from it: the next view may have to start on one.
    Its certificate goes in the log. A validator that no longer has the blocks that a member asks for sends its newest final
    certificate instead, since it may be the only honest one to have it.
