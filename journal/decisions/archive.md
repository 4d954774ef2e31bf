# The archive

**The problem.** A merchant wants its history, a feed that misses nothing, and a statement that reconciles. Its credits come
from 48 shards, which several archives write in no common order. A block holds no results, a credit in a stream does not name
its transfer, and buckets move while credits chase them.

**It executes the blocks.** The other way was to have validators keep and serve each block's records, which is work and disk
on every validator for every block. Executing costs the archive the shard's state in memory. At first it checked only one
certificate for each run of blocks; it now checks every signature, so that it witnesses even a shard with too many liars.
`Chain::execute_with_effects` lists what happened to each balance; a validator
pays one test of an `Option` for each entry. We first meant to work that out from outside, by matching the credits that came
in against those that went out. Two equal credits on either side of a handover in one block cannot be told apart that way.

**What orders a feed.** Weighed on paper.

| Order | Why not |
|---|---|
| The database's own row numbers | In PostgreSQL they are not the order of commits unless all writers queue, and a restore changes them |
| The payer's block time, up to the slowest shard | One stalled shard stops every merchant's feed |
| A cursor with a place in each shard | A kilobyte, and 48 queries a poll |
| The account's own shard | Chosen. It costs one more row for each fare |

A movement's key is (time, generation, height, step): the order in which the balance really changed. History, feed and
statement are then one query, every line has a certified balance, and money in flight at midnight needs no special case. A
later owner's rows stay hidden until the earlier owner's handover is written.

**Checkpoints are in the database**, as a snapshot's parts. A process then has no state of its own, one backup is whole, and
any machine can take over a shard. The price is that validators must keep blocks from the checkpoint, and not from the last row.

**Holding the validators' log (N3).** Counting a client's `Blocks` requests would let any client hold a disk, or free it. So
the operator lists the archives' keys, and only a signed height releases anything. We weighed dropping the log when the disk
is low. That trades history, silently and for good, against a refusal that is loud and can be undone; an operator who wants
that trade lists no archive. Two things came out of this. The store freed old segments only as it wrote, and a validator that
refuses transfers hardly writes, so it now frees them at once while low. And a retired shard's validators left within a
second, taking its last blocks with them, so they now wait for their archives.

**What the tests found.**

- Two archives that started together on a new SQLite file both made the tables, and one died. `table_exists` answers from the
  connection's copy of the schema, which was read before the lock was taken.
- An archive that was restarted at the very moment when PostgreSQL crashed gave up: only one that was already running waited
  for its database. The crash test hit that in its fourth run.
- The model test fails unless its stories have forwarded credits, and at first it did: governance had heard no health
  reports, and refused each move. Taking out the check of forwarded credits, the hiding of later
  generations, or the feed's wait for the payer's shard each makes it fail.
- A look-up without a token said "not found" of a fare paid a moment before, since the archive was only "not behind" by ten
  seconds. It now waits until every shard is past the time of the request.

**Speed** is in [docs/sizing.md](../../docs/sizing.md#archives).
