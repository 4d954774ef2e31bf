# A slow liar's snapshot holds up an archive that accepts a gap (archive-x32)

**Open. No fix is possible.** It costs time, and no answer is wrong.

**How it shows.** An archive with `--accept-gaps` has lost blocks. A liar with five old keys, or the last five of a retired shard, offers a false snapshot that is older than the true ones.
The archive reads on from it to prove it, and the liar gives one block every second or two. The branch can reach the height at which those keys left, or that of the retirement notice.
Until then the archive writes nothing of that shard. The liar has three such tries.

The same goes for the blocks after a snapshot at which no gap can end. And a liar needs no old keys if it has kept blocks that the others have dropped: it gives those, slowly.
In a shard that still runs, the archive writes them as they come, and stays behind meanwhile. In a retired shard one true run is enough, and any blocks may follow it.

**Why no fix is possible.** A fix would set a time by which the archive has caught up, and give up no block that an honest validator holds and gives. Take any such time.
Six seats keep a snapshot, and the blocks after it. The seventh alone has an older one, and gives the blocks between, each just in time. Let there be more of those than it can give by the set time. Now compare two runs:

1. The seventh is honest, on a slow link. It will give them all.
2. The seventh lies. It gives the same true blocks at the same pace, and will keep back the last.

Until the set time, the archive gets the same bytes in both. In the second it must have gone on from the later snapshot by then, without the blocks that it has not been given.
So it does that in the first run too, and gives up blocks which an honest validator holds.

Nor can it go on, and fill the gap later. Its feeds would have passed those blocks, and a reader who goes on from a cursor would never be shown their movements.

So in any design, a liar can take the time of one answer for each block that is lost. The limit of [archive-x31](archive-x31-a-slow-false-branch.md) gives nothing up only because another seat has the same blocks.

**What was tried.** The argument leaves room to cut a branch short where the other seats' blocks begin. A prototype did so for a retired shard. When a search was slow, it fetched the next snapshot and proved it against the notice.
The slow search then had only to reach that block, and a seat that gave another one there lost all its tries.

| The liar | The prototype |
|---|---|
| has a false snapshot one block below the true one | went on after 25 s |
| has it 61 blocks below | had not gone on after 40 s |
| gives true blocks, and keeps back the last of 62 | had not gone on after 40 s |

It was not kept. It saves the time for the blocks above the true snapshot, but the liar chooses how far below to begin, and an operator must block it all the same.
And whenever an honest search took over 3 s, the archive would fetch and prove a second snapshot. To try all offers side by side would gain no more: the later one is proven sooner, but still must not be used.

**What to do.** If an archive that accepts gaps stays behind on one shard, and keeps fetching from one address, block that address. Destroy keys that have left.

**Tests**, in `archive/salvage.rs`. `a_slow_last_holder_is_not_given_up` is the first 40 s of the first run. Played to its end once, it had the fare after 517 s, since the search of each seat reads the holder's 62 blocks for itself.
`a_slow_liar_who_keeps_back_its_last_block_…` is the second, and an expected failure.
So is `a_slow_liar_with_a_false_base_…`, which is the table's first row.

**The argument was checked,** and holds: only the operator can tell the two runs apart. Since [archive-x23](archive-x23-a-base-that-only-the-silent-hold.md), a seat that is blocked must be named in `--without` too.
