# The newest version owns the tree

**The problem.** [The persistent tree](state-tree.md) cost a quarter more than changing in place, in a benchmark by
itself. In a whole network it was far worse. Profiles of 12 shards on 8 cores gave the tree's copying, allocating and
freeing 27 to 30% of all validator time, more than the signatures (25%). A validator runs for a millisecond in every
twenty, and finds its caches and page tables cold each time. Every new node is a miss in the allocator, and every freed
one two more, on itself and on its sibling's count.

**Options, on paper.**
- *An allocator that reuses what was just freed.* It would remove the allocator's misses only: about a third.
- *An arena for each bucket, compacted now and then.* No counts and no frees, but either `unsafe` or an atomic for each node.
- *A flat base and a small patch for each bucket.* Quick for balances, but each new account would copy 115 KB.
- *One mutable tree in the chain, with an undo log.* Fastest, but `execute` would stop being a pure function of its
  parent, which the simulator's liars, snapshots and forks all rely on.
- *Keep the persistent interface, and turn it inside out* (Baker's trick for persistent arrays). Chosen. Sealing a block
  takes the tree from its parent, changes it in place, and leaves the parent a list of old balances. An old version is
  rebuilt, by path copying as before, only when a read, a snapshot or a rival branch wants it whole.

**Numbers.** 10 shards at 1,250 fares a second each, blocks fixed at 25 ms, alternating, on four 8-core machines with IFMA;
CPU µs a fare. The second column also has fewer certificates for followers ([voting.md](voting.md)); in the profile,
freeing fell from 8.4% to 0.7% and allocating from 8.9% to 4.5%.

| Machine | Copying | In place (`7132a7c`) | And the loop syncs itself (`10b310c`) |
|---|---|---|---|
| 1 | 347, 318 | 279, 267 | 273, 267 |
| 2 | 411, 401 | 348, 343 | 341, 336 |
| 3 | 386, 395 | 327, 343 | 308, 315 |
| 4 | 398, 400 | 331, 314 | 320, 331 |

**What it costs elsewhere.** A read that comes while a block is in flight rebuilds the final version, once a block at
most. At rush hour that is rare. On a lone shard at tens of thousands of fares a second there is always a block in flight
and always a read, and the leader pays for both ways at once.

**The third column** is a separate, smaller change: the loop now waits for its own sync instead of waking a thread for it.
It gains about 2%, within the noise of these machines, and we kept it because it is less code and one thread fewer.

**Wrong guesses.** Page faults were up to 9% of some profiles, and we blamed the allocator for handing memory back. Turning
that off changed nothing (366 against 368 µs) and cost 1.4 GB. Turning huge pages off saved 1.1 GB of 7.1 and no time.
The faults are the memory of M3 growing, in the first 90 s.

## Reads

That cost came due: on a lone shard, rebuilding for reads was 23% of the leader's thread. Since `53df77a`, what leads back to a
version also holds the hashes of the buckets' tree that were lost. A read then rebuilds only its own bucket, and takes the
fourteen hashes above it from there. In the same profile it is now 1.2%. Anyone can grind accounts into one bucket, so with more than
32 changes there the whole version is rebuilt as before, once for all reads.

## Adding to the newest rules

Only rules that are not released may change.

| To add | Where |
|---|---|
| A shard's state | a field of `Added` in `chain/extension.rs`, which must take no bytes under earlier rules. An added shard begins as at the genesis, so governance must tell it the rest in `found` |
| Governance's state | a field of `Added` in `governance/upgrade.rs`, likewise |
| An order, a confirmation or a parcel | a last variant in `protocol/order.rs`, and its arm in `rules()` |
| A command | a last variant of `Action` |
| Another behaviour | behind a switch that is named in `protocol/version.rs`. A client's new request is valid only if the block's parent has switched |
