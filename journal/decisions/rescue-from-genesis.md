# Rescuing a shard whose survivors hold no final certificate

## The problem

A rescue (G5) fills the lost seats with standbys. A standby has no state, so it fetches a snapshot from a survivor. A
snapshot was vouched for by a final header. A shard that is struck in its first moments may leave three survivors that
have voted for blocks and seen none become final. They had no snapshot to give, and the rescue never ended. A client may
still hold a receipt for one of those blocks, so starting the shard afresh would be wrong too.

The simulator found it in one seed of 30,000. It now takes a story of five lines.

## The options

| Option | Verdict |
|---|---|
| Sync the first final certificate at once | Tried first. It makes the window smaller, but a survivor cannot write a certificate that it never received. Removed |
| Give every standby the opening balances of every shard | A standby does not know its shard in advance, so it would need all 48 files, about 1.2 GB for 30 million accounts. Operators would find out that one is missing during a disaster |
| A message that fetches the file of opening balances | A survivor need not keep that file. It would also be a second way to fetch state, with its own pacing and limits |
| In an added shard, start every standby from the empty state | It needs no fetch, but it helps added shards only. A standby of an old shard would also replay its whole log where it now takes a snapshot |
| **A snapshot of height 0** | Chosen |

## The choice

A chain without a final block has a snapshot like any other, in the same parts. Only the head is checked differently.
Instead of a header's roots it must have the roots that follow from the genesis: the root of the shard's opening
balances, or of no balances if governance added the shard. An added shard's head also holds its founding warrant. The
accounts then arrive piece by piece under that root, as they always do.

So fetching, pacing, saving and restarting are the code that was there already. The standby saves the snapshot before it
signs anything (S7). It then fetches the blocks up to the rescue's start by their hashes, as every member does.

A liar can offer this snapshot to a standby of an old shard. The standby refuses it if the shard's keys have changed since
([money-x23](../bugs/money/money-x23-two-ways-round-the-check-of-a-snapshot.md)). Otherwise it asks for the blocks after it, is told that they are gone, and takes a newer one. An audit does not
count a snapshot of height 0, and an archive takes only one that is ahead of it.
