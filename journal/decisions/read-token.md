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

**Keeping it under 4 KB (Q8).** A token that had read all of 48 busy shards took 31 KB, and proxies take 8. With 96 it takes over 100 KB.

| Option, weighed on paper | |
|---|---|
| A denser encoding | The counts grow as the square of the shards: still over 40 KB. It would need a new form in three verifiers. |
| Drop the counts that a shard's reading added, keep its height, and fetch them again before each read | Every later read then costs one more for each such shard, for ever, and fails while any of them is down. It also needs a new form. |
| Drop the counts that are demanded *of* a shard, once a reading of it shows them reached (chosen) | Each count is paid for once. The form is unchanged, so every reader and archive takes it. If a shard is down, the token is only longer. |

A reading that is taken for this is shown to nobody, so its own counts need not be added. A gateway does it for the tokens that its reads return, and never for a fare's.
It asks a shard at most every 50 ms, for all its callers together, and with no floor. So a false token hurries no slice and holds no validator's place.
The libraries do it only when asked: a back office that reads thousands of balances with one token in memory would otherwise read each shard again after every few.
The TypeScript client sends a gateway only the part of a long token that concerns the shard that it reads.

**The price.** Someone who has read one shard and then reads another may wait for a slice between the two, even if none
of its credits concerns that account. The client cannot know which do.

**Buckets that move (Q3, Q5).** A proof lists the bucket's earlier owners, and the client reads the counts of each in
order before it reads the present owner again. The token holds nothing for any one bucket.
[settling.md](settling.md) tells how that list is kept short, and what the first design missed.

**How we know.** `crates/client/tests/session/reads.rs` plays each case with readings made by hand. Removing the check
of the floor or of the directory's version, skipping the visits, or being off by one in a credit's position each makes at
least one of those tests fail.
