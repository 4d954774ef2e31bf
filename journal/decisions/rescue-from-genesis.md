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

## G5 in detail

[The manual](../../docs/governance.md) states the rule. These are its steps and constants, under rules 8.

1. The directory lists a **halt**. Each survivor learns of it by bulletin, writes to its disk that it signs no more, and
   then reports its epoch, its lock with that lock's certificate, and its tail. With three halted, the old committee can finalize nothing new.
   One whose machine has rebooted reports only if no other shard or archive has seen more than it holds (R7).
2. Governance takes the highest lock, by epoch, view and height, and steps on while three list the same next block (S5).
   Three survivors must sit in the highest epoch's committee, and in the next if the start ends that epoch; if not,
   the rescue waits until it is ordered again with survivors who do. It also waits until a second survivor reports that epoch and
   committee, and the same lock if that has no certificate. So one false testimony cannot charter a block that does not exist.
   Survivors catch up from each other meanwhile, also from a standby that is named as one.
3. It waits until every other ledger shard has heard of the halt, and so takes nothing more under the old keys (X5). It does not wait for one
   whose own survivors have halted and testified, so two shards can be rescued at once. Nor for one that the operators go on without (G3).
4. It charters the survivors and standbys for the highest epoch plus two, from that start. The start may never get a
   certificate of its own: it becomes final with its first child. That block is empty, since it gets votes however far
   the start is above a voter's final block (L4).

The directory lists the halt until the shard runs again, so that the standbys know whose word to take for what the lost keys have signed.
If the shard is marked anew before the new committee has a block, the halt is listed again.
They fetch a survivor's snapshot, and then the blocks up to the start. If the shard was struck in its first
moments, no survivor may hold a final certificate. The snapshot is then that of height 0, which needs none. A standby
checks its balances against the root in the genesis, or, in an added shard, checks that there are none.
