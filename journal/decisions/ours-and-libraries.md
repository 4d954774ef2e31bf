# What is ours, and what is a library

**The rule.** We write what the promises are made of, and take the rest.

## Consensus is ours

The promise names its certificates: 7 votes in one round, or 5 commits in two. We looked for an engine that makes them.

| Engine | Why not |
|---|---|
| Malachite, CometBFT (Tendermint); Commonware's Simplex | always two rounds of voting, so no fast certificate |
| Minimmit | one round, but n >= 5f+1: eleven validators a shard, not seven |
| concord-bft (SBFT) | the right quorums, but a dormant C++ code base |

Adding a fast path to a two-round engine is no shortcut: it changes the view change, which is the dangerous part
(`quorums.md`). So consensus is one crate without I/O, whose rules are numbered and have a model.

The ledger is ours too. It has to drop speculative blocks cheaply, prove a balance or its absence, and keep each bucket
a subtree of its own so that it can move. Those are the design; a general store would have to be bent to all three.

## The rest is libraries

| Need | Library | Why |
|---|---|---|
| Curve arithmetic | curve25519-dalek | see below |
| Signing; TLS 1.3 | aws-lc-rs; rustls | one cryptographic back end for both |
| Hashing | sha2 | SHA-256 has hardware support, and is in every browser |
| Encoding | borsh | one encoding for each value, so bytes can be hashed |
| Addresses | bech32 | a checksum that catches typos |
| Sockets and timers | tokio | only in the shells, never in the logic that is simulated |

## The exception: the signature equation

Every verifier must accept exactly the same signatures, singly or in a batch, or one crafted signature splits a shard
(M6). ZIP-215 is such a rule, and the plan was to take ed25519-zebra, which implements it. Three things stood in the way:

- ed25519-zebra 5.0 requires curve25519-dalek `>= 5.0, < 5.1`. The changelog of 5.1.0 has a security fix: before it, the
  AVX-512 IFMA back end returned invalid points for some valid inputs. In a fleet of mixed machines that is a
  disagreement about signatures. Keeping the back end off would give up speed on our largest cost.
- Its batch verification takes a random number generator. Our logic has none, so that a seed replays exactly.
- ed25519-dalek is no way out, since its batch check and its single check can disagree.

So `crates/protocol/src/verifier.rs` states the equation in about 60 lines, on curve25519-dalek 5.1. It does no field or
curve arithmetic of its own. A batch's 128-bit weights are hashed from the whole batch instead of being drawn.
ed25519-zebra 4, which runs on another major version of the curve library, is the tests' oracle.

The price is that those lines are ours to get right, and have had no outside review.
