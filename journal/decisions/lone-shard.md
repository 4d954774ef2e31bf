# How fast one shard can go

**The aim** was twice the highest rate of seven CometBFT validators on the same machine. **It is missed,** at 1.8 times. At first it was further off. On 32 Xeon cores with
IFMA, in runs of 6 s, a lone shard kept up with 30,000 fares a second, and made 36,000 to 38,000 final when offered 45,000 or
60,000. CometBFT fell behind at 30,000, with 28,800. That is 1.3 times, at a fifth of the processor time.

**What binds** is the leader's one thread, at 26 µs a fare; signatures are already on other threads. Its profile at 45,000:

| | Share of the thread |
|---|---|
| putting the final version together again for reads, and freeing it ([versions.md](versions.md)) | 23% |
| hashing the tree, and the rest of the header | 16% |
| executing | 14% |
| taking fares in | 11% |
| its own chunk of the signatures, and the pool | 10% |
| receipts | 9% |
| sending | 5% |

**Why we stopped.** The first row could go: a version could keep the old hashes of the buckets' tree, and a read be proven from
those. That would give about 48,000, which is also where the followers' threads fill up (they were 67 to 79% busy). Twice
CometBFT needs the tree hashed and the block executed on several threads, in crates that have none. Rush hour asks 1,250 a
second of a shard, and its busiest merchant's credits and a payer of 4,000 a second fit; so the time went to
[the slowest 1% under faults](catching-up.md) instead.

## Later

The first row did go ([versions.md](versions.md#reads)), and executing became [a fifth cheaper](cold-code.md). At `c5b36a5` a lone
shard kept up with 45,000 a second at p99 119 ms, and made 52,900 final when offered 60,000. Offered 75,000, it fell back to 38,900;
we did not find out why. [The benchmarks](../measurements/earlier-figures.md#beside-the-yardsticks) have it beside CometBFT.

The leader's thread is still what binds, and nothing in it stands out: taking fares in 23%, executing 18%, hashing 17%, its chunk of
the signatures and the pool 13%, receipts 9%, sending 7%. The next step would be to check a fare's payer on another thread.
