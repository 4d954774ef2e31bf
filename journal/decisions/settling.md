# Reads after moves

**The problem.** A bucket listed every owner that it had ever had, and a reader visited each one to which its token knew of
a credit. Any reading makes a token await all that its shard ever sent, so in practice that was every owner. An independent
review showed the cost. An account could not be read while a shard that it had left long ago was down. A read took 7 ms
after 2 moves, and 803 ms after 400. The token also kept a generation for every moved bucket that it had seen.

We knew of a second gap, and had listed it as a limit: a debit that the reader had seen only in the payee's balance could be
missing just after the payer moved. Writing its test turned up three more, so there were four ways to miss the other half
of a transfer:

| The reader has seen | It then misses | Because |
|---|---|---|
| a credit from a payer that has just moved | the debit, at a stale validator of the old owner | the payee's shard knows nothing of the move |
| a credit that an old owner forwarded | the debit, at a stale validator of the payer's shard | the counts name the forwarder, not the payer's shard |
| a credit that landed before its payee moved | the same | only the old owner's counts show it |
| a debit made before its payer moved | the credit, **with no validator at fault** | only the old owner's counts show it |

## When a move has settled

Retirement already used two rounds of flushes, but any move anywhere started them again. Only the bucket's own move matters,
so governance now keeps the steps that have not settled, and runs rounds while there are any (G2). The owner then forgets the
earlier owners. Its own header is the proof, so the reader needs no directory for this.

A round must wait for a stalled shard that holds accounts. It may have a final debit whose credit it routed to the old
owner, and a receipt for it may be in someone's token. An empty shard whose buckets have settled has none, and is left out.
That opened a hole: such a shard could come back with an old directory, be given accounts, and route credits to an owner
that nobody visits. So it gets none until it has confirmed the last round.

A title can overtake governance's stream. A shard may therefore hold a bucket when it hears that the bucket had settled
*elsewhere*. Only the owner that its own directory names forgets anything.

We could also settle a bucket that never stops moving, by forgetting only its oldest owners. That takes a third round and a
generation in each notice. The policy rests ten seconds between moves, so we left it.

## The other half of a transfer

| Option | Why not |
|---|---|
| Each header says which directory version it has heard of | The directory names a new owner only after it serves, so moves would have to be announced first. A reader would then need a directory that perhaps only governance holds. It mends only the first row |
| Every slice carries a height for every shard (a vector clock) | 392 bytes on each slice, for ever, and receipts would still need generations in the token |
| The title carries the old owner's counts, and readings show them | 784 bytes in a reading for each earlier owner |

**What we chose** is the part of a vector clock that moves make necessary (Q5). A header lists a height for the sender of a
title or of a forwarded credit, and slices spread the list. That mends the first two rows. It also replaces the generations
in the token, which now has no entry for any bucket. A network at rest pays 4 bytes a header, for the empty list.

The directory lists the heights of the last flushes, and so takes the list's place. A shard must not drop an entry as soon as
its own directory covers it: its next slice may go to a shard whose directory does not. It drops the entry one round later,
when all have confirmed a flush that followed those heights in their streams.

For the last two rows, a reader now visits *every* earlier owner, and not only those that it knows to be owed a credit.
**That has a price.** A client with an empty token used to read a moved account without its old owner, once. Now it too needs
the old owner, until the move has settled. We took the right answer over the quick one.

## What we measured

The review's read now takes 3 ms after 2 moves, and 3 ms after 400.

In memory, at a millisecond a message, a move settled 0.35 s after it was done with 4 busy shards, 0.93 s with 4 idle ones,
and 1.13 s with 16. Nearly all of that is the wait for acknowledgements, which ride with later slices.

We did not measure what the dependencies cost at rush hour. A drain there can put one for each shard in every header, 480 bytes
in all, until it has settled.

**Whether the tests can fail.** We took out nine rules, one at a time: each of the two causes of a dependency, their spreading,
the round's delay in dropping them, the directory's heights, the second round, the check of who may forget, the wait of an empty
shard that has missed a round, and the visit to an owner that is owed nothing. Eight failed a story at once. The dependency of a
forwarded credit did not, because the visit hid its absence; a story now looks at the header itself.

With visits as they were before, the simulator found a missing credit by itself, in 2 of 600 seeds (the first was 90). It did
not find the absence of dependencies in 600 seeds. That needs a stale validator, and a directory that is late, at one moment.
