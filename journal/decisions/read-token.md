# The read token

**The problem.** A client's later reads must include every transfer that it has seen final (Q2). About 98% of fares
cross shards, so the credit lands later than the receipt, in a log whose heights the client has never seen. Any one
validator answers a read, and may lie by answering truthfully from the past.

**Options,** weighed on paper.

| | Why not |
|---|---|
| A height for each shard | A receipt cannot say at which height the payee's shard will apply the credit. |
| The ids of the transfers seen | Grows without bound, needs a proof for each, and misses what was seen only in a balance. |
| Block times | Clocks would decide what is correct, and a shard's time says nothing of the slices that it lacks. |
| Ask five validators | Five times the work, and all five may truly not have the credit yet. |

**What we chose.** Heights, and positions in streams. Streams are numbered and applied in order, so one number stands
for all earlier credits too.

- A receipt adds its height, and that the payee's shard must have applied its credit's position.
- A reading adds its height and *all* its counts, since a balance may reflect any transfer before it. What the shard had
  sent, its peers must have applied; what it had applied, they must have sent.
- A reading also drops the counts that its height now implies.

The validator is told the floor so that it can wait for it, but the client checks the proof against the floor itself.

**Size.** After one cross-shard fare a token has two entries, and 62 characters as text. A reading among 48 busy shards
adds 94 entries of 12 bytes. The entries are sorted lists, not trees, because one process may hold millions of tokens.

**The price.** Someone who has read one shard and then reads another may wait for a slice between the two, even if none
of its credits concerns that account. The client cannot know which do.

**Buckets that move (Q3, Q5).** A proof lists the bucket's earlier owners, and the client reads the counts of each in
order before it reads the present owner again. The token holds nothing for any one bucket.
[settling.md](settling.md) tells how that list is kept short, and what the first design missed.

**How we know.** `crates/client/tests/session/reads.rs` plays each case with readings made by hand. Removing the check
of the floor or of the directory's version, skipping the visits, or being off by one in a credit's position each makes at
least one of those tests fail.
