# Handing buckets over

**Problem.** A bucket at rush hour is 73 KB of balances and 30 KB of remembered settlements, and anyone can grind keys into
one until it is larger than a block. It must change owners without a moment in which two shards serve it, and without a
pause that riders notice.

**Where half a bucket waits.** A staging area beside the ledger would need its own root, snapshot items and place in the
audit. Instead the parts go straight into the tree, under a bucket with no owners, which is not served. Snapshots and totals
needed no change; the one new rule is that a proof without owners is refused.

**How large a step is.** A fixed number of buckets was the first idea. But a bucket is a 16,384th of the network, so it
holds 1,800 accounts with 48 shards and 150 with four shards of the same size. Steps are sized in bytes, from the accounts
and load that the shard reports. A slow shard takes steps four times as large and six at once, since each costs it several
of its long rounds. In a one-off run in memory, with four shards of 625,000 accounts and three validators delayed by 200 ms,
the drain was ordered after 8.8 s and took 4.6 s; at 500 ms, 8.6 s and 6.0 s. A single step of 8 MB took 162 ms. That clock
counts messages and syncs, at a millisecond each, and no computing.

**The hint.** Moving a fare to wherever `Moved` points would let a lying leader send it away for ever. Waiting for the
directory would put governance on the fare's path. So the fare stays, is shown to the followers as any refused fare is, and
a copy follows the hint.

**Retiring.** The first idea was to certify, owner by owner, that the credits of each generation had landed. That is a
table for each bucket. Two rounds in which every shard confirms that what it has sent is acknowledged prove the same for all
buckets at once, provided that none moves meanwhile. The price: a stalled shard anywhere holds a retirement up. The same
rounds now follow every move, and only a bucket's own move sets it back: see [settling.md](settling.md).

**A trap.** A follower checks a block's signatures against the state before it, and a leader checks each entry against the
state so far. A slice from governance can introduce a shard whose own slice comes next in the same block: the leader would
take it and be called a liar. Slices from a peer that the block has just changed wait for the next block.

**Tests that could not fail.** With the visit to earlier owners (Q3) removed, its story still passed. The followers of the
new owner had not yet heard that the move was final, and sent the read back to the first owner, where it waited for the
credit by luck. And the story of a quarter of a shard passed with no memory handed over, since none of its 64 riders lived
in that quarter (six other stories failed). Both are mended.
