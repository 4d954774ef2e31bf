# What binds the cost of a fare

**The problem.** Packed rush hour takes 26 cores against an aim of 22, and a fare 0.57 to 0.73 of what it cost at `6ab2237`, against half. We looked for one large cause, and for
work that grows with the number of shards. **We found neither.** Only [the guided build](../measurements/profile-guided.md) was kept. It saves 5 to 11%, which on paper meets neither aim.

## The profile, and the roofline

The release build of `68d7ec1c`: 6 shards of 625,000 wallets on four cores of a Xeon with IFMA, which is rush hour's density. Round trips took 20 ms, and blocks had 49 fares.
These are 13,565 samples of one run, at 363 µs a fare, by the function that each fell in. The rooflines are on paper, for warm caches and a core of one's own.

| Cause | µs a fare | Roofline | What fixes it |
|---|---|---|---|
| verifying signatures | 80 | 21 | 10.6 checks a fare, of [690 products each](sums.md) |
| the kernel | 79 | | a block's seven syncs, its packets, and a wake-up for each. Recording inflates the switches |
| hashing | 43 | 16 | [90 blocks of SHA-256](hashing-in-lanes.md) at each validator, by the format |
| the loop, links, TLS and the log | 36 | | |
| agreement, the pool and the relay | 29 | | |
| the accounts' tree | 24 | 9 | [four cold pages](cold-pages.md) for each account |
| allocating and copying | 21 | | |
| the rest of execution | 16 | | |
| encoding and decoding | 11 | | |
| signing | 7 | | |
| all else | 17 | | |

Outside the kernel, the arithmetic and `memmove`, no function has 1.5%. A leader costs 2.6 followers.

**This is no profile of 48 shards.** One such run, with 4,800,000 wallets, cost 313 µs a fare in blocks of 57, so 47 streams add nothing large. But `perf` ran out of descriptors as it attached
to the 343 processes. On paper, a block there has four slices. Their 20 attestations are about 5% of a validator, and their proofs, the links' tree and the sending about 4% together.

## What binds each aim

| Aim | |
|---|---|
| half the CPU; 1.4 times the floor | Signatures, the kernel and hashing are 56%, and the rules fix their amounts. They run at about a third of their rooflines, on shared cores with cold caches |
| 22 cores | It needs 17% off the validators, since the lab takes 2.6. The guided build gives about half of that |
| 120,000 a second on 48 shards | It needs about 200 µs a fare. Those three causes alone take that much |
| a lone shard at 100,000 | [The leader's one thread,](lone-shard.md) at 12 µs a fare where 9 are needed. Not measured again |
| a card's debit within 15% | [The digests in each page](authorizations.md#measured) and the longer body are in the format. Allocation is what could still go. Not tried |

## Tried, and taken back

By [switches](warm-blocks.md#how-it-was-measured), in one run of 4 shards for 32 s (`lab: try three savings of a leader behind switches`). Percent of a leader's CPU, give or take 0.7. Followers did not change.

| | |
|---|---|
| A turn that brings only fares is not polled, for up to 8 ms (`node: let a leader admit its fares together while a block is on the wire`) | −2.6 |
| New payees share their square roots as they are admitted (the same commit) | +0.7 |
| The records' tree is kept, and not hashed again for proofs (`chain: prove fresh receipts from the tree that execution has hashed`) | −0.6 |

The first is 0.8% of a shard, which does not pay for later refusals and a second kind of rest. **A wrong guess:** admission is an eighth of a leader, and we expected to save 40% of it.

## Seen, and not built

- A follower hashes each body twice, in `BlockTree::at_hand` and in `Chain::execute`. On paper that is up to 0.8%.
- Slices' proofs and the streams' new nodes are hashed one by one: about 0.5% more than in lanes.
- Without AVX-512, two messages could be interleaved in the SHA instructions. On paper that saves an EPYC up to 4%, and it is the best lead left.
