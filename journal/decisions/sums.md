# Fewer and cheaper sums of signatures

**The problem.** After [the lanes](lanes.md), signatures were still a quarter of the validators' time with IFMA, and nearly half with AVX2 alone. In a profile of rush hour
the kernels had 11.5% of all samples, and what surrounds them 7%: recoding, scalars, SHA-512, copies, and square roots taken one at a time.

## What is checked

Counted on the virtual clock, which plays at most 16 shards. `slice_interval_ms = 233` gave each as many slices as one of 48 has. Blocks were 30 ms apart, and had 34 fares.

| Who | What | Batch | Checks a fare |
|---|---|---|---|
| followers | a block: fares, attestations, the proposal | 46.7 | 8.24 |
| followers | a final certificate | 7 | 0.72 |
| leader | fares | 34 | 1 |
| leader | a slice | 5 | 0.35 |
| leader | votes | 6 | 0.18 |
| leader | its peers' attestations | 4 | 0.09 |

So four fifths are in the followers' one large batch, and votes were gathered already. The serial square roots were no signatures at all, but payees that [the cache](payees.md) had not seen yet.

## The roofline

In products of the field, for one signature in a batch of 48.

| | Before, IFMA | Before, AVX2 | Now |
|---|---|---|---|
| two square roots | 380 | 380 | 14 with hints |
| tables | 110 | 110 | 72 |
| additions, idle lanes included | 690 | 610 | 520 |
| 253 doublings, shared | 253 | 126 | 85 |
| **all** | **1,430** | **1,230** | **690** |

A product of eight takes 60 cycles with IFMA, and one of four takes 91 with AVX2 on this Xeon. At 2.8 GHz, 690 are then 1.85 and 5.6 µs. We measure 3.4 and 7.0.
About 1.2 µs of each gap is scalar work: recoding, drawing weights, products modulo the order, and hashes.

## Each change

`cargo run --release -p ridgeline-protocol --example verify [avx2]`, but with `--profile measure`. µs a signature, at best, with warm caches / after 8 MB of other work.
Old and new ran at the same moment on a busy host, so the cold figures wander by a fifth. AVX2 was forced on a Xeon with IFMA. No EPYC was at hand.

| | IFMA, 7 | IFMA, 48 | AVX2, 7 | AVX2, 48 |
|---|---|---|---|---|
| before | 10.8 / 12.5 | 5.93 / 6.5 | 20.0 / 22.3 | 11.3 / 12.4 |
| sums by bit, sparse weights, SHA-512 in lanes, fiat-crypto's scalars | 9.2 / 9.8 | 4.94 / 5.1 | 15.8 / 17.3 | 10.1 / 11.9 |
| and hints | 7.9 / 9.0 | 3.88 / 4.2 | 12.6 / 14.0 | 7.4 / 7.9 |
| and a counting sort, picks inside the kernel, no overflow checks | | 3.40 | | 6.95 |

Of the second row's four parts, only the weights were timed alone.

- **Sums by bit.** A bit's additions were dealt round the lanes, which left a quarter idle, and every lane ran all the doublings. Now each lane adds up one bit, beside bits
  that have as much to add. One point then runs the doublings, with its four coordinates in four lanes. That also replaces the second recoding for small batches, and dalek for the smallest.
  A lone stranger's signature pays for that with AVX2: 48 µs in place of 40.
- **Sparse weights:** 24 digits of ±1 anywhere in 251 bits, of which there are over 2^130. Against weights of 128 bits, with all else in place: 3.40 and 3.38 with IFMA, 6.95 and 7.18 with AVX2.
  We had guessed at 8%. Drawing and recoding them eats most of it.
- **Hints.** The leader sends the x of each point, and a follower checks it in four products. An earlier trial dismissed this by its gain with IFMA. It costs 68 bytes a signature
  on the leader's link, 5 Mbit/s in rush hour, and nothing on disk. Only 512 go with a block, so that a shard at its limit does not run out of bandwidth for them.
- **Payees** that the cache lacks now share a vector's square root. Not timed alone.

On real processes: two networks side by side on the same four cores, 12 s, `--rtt-ms 20`, blocks 30 ms apart, `verify_threads = 0`. µs a fare, one run a pair.
The cores were overloaded, with medians of 68 to 224 ms, so only the two figures of a pair compare.

| Change | IFMA, 2 shards | IFMA, 3 shards | AVX2, 2 shards | AVX2, 3 shards |
|---|---|---|---|---|
| all of the above (\*) | | 442 → 405 | | 444 → 403 |
| [attestations that ride](turns.md) | 500 → 485 | 405 → 400 | | |
| one batch: the certificate at followers, the slices at the leader | 477 → 449 | 409 → 412 | | 448 → 427 |
| **all together** (\*) | **568 → 464** | | **635 → 524** | |

(\*) These pairs also hold that day's flat streams and quicker look-ups of accounts.
On paper the one batch saves 5 µs a fare. Its three pairs range from a loss of 3 to a gain of 28, so they show little more than the sign.

## Why the verdicts are still ZIP-215's

| Claim | Shown by |
|---|---|
| The lone point overflows nothing | it runs the same `mul` and `sum` that the interval proofs cover. A shuffle only moves products, or puts zero |
| Scalars | fiat-crypto's proofs, for inputs below the order, which `Residue` keeps to; 100,000 seeded cases against dalek |
| SHA-512 | seeded batches against `sha2` |
| A hint changes no verdict | it is taken only if it is on the curve, reduced, and of the encoded sign, which one x is. Tests offer −x, x + p and the x of other points |
| The weights | a test counts them, and checks that places and signs are used evenly |
| All together | the tests against `ed25519-zebra`, and the fuzz target, now ask the lanes with no hints, right ones and wrong ones |

## What lost, or was left

- Prefetching the next row of entries gained nothing that we could see. Tables of four for the keys lost: 3.58 and 7.17.
- On paper, at 48 signatures: Pippenger's buckets take 830 products for the 590 of tables and additions. Tables for other shards' keys would save 2% of a batch, and be cold.
- Votes that double as attestations would save about 2 µs a fare, now that the two share packets. They need a new form of slice.
- Additions in affine coordinates with shared inversions take six products for eight. They are not complete, and ZIP-215 lets a payer choose the exceptions.

## An independent review

It found no wrong verdict, and two faults in the batch that a certificate shares with a proposal. Both are mended, with tests in `stories/batches.rs`.

- **Followers did not hold a leader to the shard's rate (M8).** Two changes had each kept a block that is executed early from being charged twice: one charged only at the vote,
  and the other only if the block was not held yet. Together they never charged a block that came with a certificate. The older stories missed it, since they send the two in separate turns.
  A block is now charged at its vote, held or not.
- **Each forged certificate had the waiting block checked again,** and a leader's certificates are not rationed. Twenty in one turn had every fare checked 21 times. A block now shares one batch at most.

The sparse weights stay. Two different non-adjacent forms below 2^252 differ modulo the order, so a false batch passes one try in 2^130, where the old weights gave 2^127.
Any change of a key, digest, R or s draws all the weights anew, so a forger cannot fix them one by one. Hints need not be hashed in: by then each is the one right x.
The kernels still multiply only factors and add at most three products, which the types enforce, so the interval proofs cover them.

`odd_points_with_false_hints_get_daleks_verdict` is new: points of small and mixed order, unreduced y, x = 0 with either sign, and scalars at their edges.
On 500 fresh seeds, 2.25 million equations were drawn, and IFMA and AVX2 both agreed with dalek on every batch. The fuzzer now chooses how hints are spoilt.
