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

## Threads around the core

**The aim** became 100,000 fares a second at p99 <= 100 ms. **It is missed:** a shard holds 50,000, and makes about 74,000 final at most, up from 44,000.
These are from 32 EPYC cores with AVX2 alone, `--profile measure`, 625,000 wallets, steps of 2 s, three runs each in turn, all checked. None ran with IFMA.

| Offered | p99 before, ms | After | Final a second before | After |
|---|---|---|---|---|
| 30,000 | 35, 34, 37 | 30, 20 | all | all |
| 50,000 | 226, 165, 561 | 43, 42, 40 | 45,000 to 47,000 | all |
| 75,000 | 1,899; 1,701; never | 132, 141, 136 | 43,000 to 45,000 | 72,000 to 74,000 |
| 100,000 | not run | never | | 73,600 |

"After" also has proofs that are hashed in lanes, sealed balances and cheaper clients. Each change was then switched off alone, in one run at 50,000:

| | Leader's thread busy | p99 ms |
|---|---|---|
| all on | 79%, 78% | 42, 40 |
| without the sockets' thread | 89% | 56 |
| without admitting 64 fares together | 82% | 37 |
| without verifying fares as they arrive | 73% | 35 |

The pacer spends spare time on closer blocks, so these differences are smaller than the costs behind them.

- **The sockets' thread** does TLS, encoding and decoding. It costs about a core and a half in all, so it needs `verify_threads` of 4 or more. The core takes no turn
  on a look at the sockets that is over 10 ms old, or a stall of that thread would pass for a silent leader.
- **Admitting together** hashes ids and places in lanes, and overlaps the cache misses. It asks the newest tree whether a payer has the money; asking the tip meant a search of every block in
  flight, and was 7% of the thread in a profile on a Xeon. Its gain above is close to the noise. Its first version took it that the balances come back in order, which holds only while all pages are
  at one depth. Every test passed, and every large run stalled.
- **Verifying as they arrive lost** (`node: verify a leader's fares on spare threads as they arrive`). We expected a tenth. With it, `each_valid` still had 11% of the thread, and 5% was arithmetic. It was not switched off at 75,000.
- Not timed apart: one pass of proofs for all clients of a block, large writes on [the sync's thread](slow-syncs.md), and a pool without SipHash.

**What binds** is still the leader's thread, at 12 µs a fare; a follower's takes 7.7, and the sockets' 5. The aim needs about 9, and 6.6 must run in order. Of 304 samples at 75,000:

| Admission | Taking from the pool, with signatures | Sealing | Executing | Receipts | Reads |
|---|---|---|---|---|---|
| 18% | 15% | 14% | 13% | 6% | 4% |

A fifth of the samples had no whole stack. Ids, places, proofs and the tree's hashes are still on that thread. They are what could move next, and the tree would have to be sealed by ranges of buckets.

## An independent review

By reading, it found no lost wake-up, no reordering and no unbounded flood in the sockets' thread, and no fare or receipt that batching gives to the wrong client.
Frames that were read before a revocation still reach the core: up to 256 KiB and one look. A stall in the middle of a look escapes the 10 ms rule, and is excused as a late wake-up (L3).
