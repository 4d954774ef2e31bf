# A batch verifier of our own, in lanes

**The problem.** Of the 391 µs that a fare cost seven validators on a Xeon with IFMA, 97 went to fares' signatures and 63 to validators' own. With AVX2 alone the fares' took 170,
and one machine did not hold rush hour. The IFMA verifier ([signatures.md](signatures.md)) checked each signature by itself in its lane, with 253 doublings each. It also needed a compiler
wrapper, which `cargo install` does not use. No maintained library came near: the best took 20.7 µs with AVX2, and is not ZIP-215.

[signatures.md](signatures.md) judged our own curve arithmetic not worth its risk. That was before signatures were what kept rush hour from having any slack. The risk is the same: a wrong acceptance forges
money, and a disagreement splits a shard. So most of this page is about what holds it down.

## The roofline

A signature in a weighted sum needs two square roots (505 squarings), tables (14 additions) and 68 additions, at 8 or 9 products each. With IFMA a product of eight lanes takes 60 turns of the one
port that multiplies, and a square 41: 64,000 cycles for eight, or 2.8 µs each at 2.8 GHz. Hashing and scalars add 1. A batch adds 253 doublings, 34 µs, whatever its size. That gives 4.5 µs at a batch of 48.

## What was built

- **One weighted sum** (`batch.rs`). What is to be added at a bit is dealt round the lanes, so all points share the doublings.
- **Digits at every fourth bit for small batches.** The sparse form has fewer digits, but with seven signatures it puts two at nearly every bit, and a vector addition for two costs as much as for eight: 220
  additions against 96. The first trial had only the sparse form, and took 17.1 µs at a batch of 7, worse than the 11.1 that it was to replace.
- **Tables for keys that sign often** (`comb.rs`, `regulars.rs`), for batches up to 8: certificates, ballots and attestations. Nobody tells the verifier who the validators are; it learns a key at its 32nd sighting.
  A lone signature is spread over all the lanes. Tables for all 343 keys would be 6.5 GB on a packed machine, so a validator keeps 16, and a client 512.
- **Products are not carried** with IFMA. The first trial carried after every product, sum and difference, 15 times in an addition. Here only factors are multiplied and only products are added, which makes it 8.
- **Chosen at run time in every build.** Each kernel is a closure that is inlined into a function with `#[target_feature]`. The wrapper and `ed25519-simd` are gone.

## What it gains

`cargo run --release -p ridgeline-protocol --example verify [avx2]`, in µs a signature. Old and new ran at the same moment on a very busy Xeon, so all are about half as much again as on a quiet one.

| Batch | 5 | 7 | 32 |
|---|---|---|---|
| before, IFMA | 24.0 | 17.5 | 15.5 |
| now, IFMA | 19.3 | 15.7 | 9.6 |
| before, AVX2 | 43.0 | 42.6 | 38.6 |
| now, AVX2 | 25.8 | 19.6 | 19.5 |

On a quiet EPYC with AVX2, at best:

| Batch | 1 | 5 | 7 | 32 | 48 | 128 |
|---|---|---|---|---|---|---|
| new keys | 42.7 | 23.7 | 18.4 | 11.2 | 10.4 | 9.5 |
| 343 known keys | 18.3 | 11.6 | 11.4 | | | |

With only this verifier and the first changes to hashing (`d040ca0`), overloaded rush hour cost 389, 398 and 397 µs a fare there. [The baseline's](../measurements/scorecard.md) one run cost 473, on another day's host.

## Why it can be trusted

| Claim | Shown by |
|---|---|
| The curve's formulas never hand the field a value that is too large | the types: a `Factor` is a sum of at most three `Product`s, or it does not compile |
| No limb overflows, and no double is rounded, for any values of those types | the field code itself, run on intervals (`proof` in `integers.rs` and `doubles.rs`). With four products to a factor the proof fails, as the hand argument said it would |
| The field computes the right numbers | `num-bigint`, on values whose limbs are at their edges |
| The verdict is ZIP-215's | `ed25519-zebra`, on its 196 odd cases, torsion, and 740 seeded batches of 1 to 140, each also with one check spoilt; the fuzz target `signatures`. Both ask the lanes with no second opinion |
| A wrong refusal cannot split a shard | dalek judges every refusal again |

The interval proof for doubles takes one lemma on trust, in `absorb`: while a sum keeps its exponent, a fused multiply-add rounds to its last place, and the remainder is exact.

## What failed, or was left

- The test of the digits found an overflow at once: 64 ones in a row, and a carry. It would have stopped the process, for one signature in 2^58 that nobody can aim at.
- The first timing of new keys shared its first 343 keys with the timing of regulars. The best run was then one of tables, and two strangers seemed to take 14 µs each.
- A doubling wants a factor of four products. It now makes 2Z² as a product in place of a square, which costs it 4% and keeps one rule for both fields.
- AVX2 with integer limbs took 15.8 µs in the trial against 11.0 with doubles. It needs no proof about rounding, but misses the aim of half.
- Not built: the 224 last doublings with one point spread over four lanes (on paper 18 µs a batch, or 3 µs a fare); x coordinates from the leader (3 µs a fare in a trial, for 28% more bytes).
- A processor with neither kind now sums 128 signatures at a time and not 2,048, which costs it about a sixth on the very largest blocks.

## An independent review

It went by hand through the formulas, the three recodings, spare lanes, decompression, the weights and the dispatch, and found no wrong verdict and no input that panics.
The interval proofs leave out `load` and `store`. `load` masks each limb to its width, which is within a factor's bounds, and `store` takes twice a limb's range, where a factor has at most that.
The body of the fuzz target agreed with dalek on 9,453 random inputs, with both kinds of lanes.

Of 16 planted bugs the tests of signatures noticed only five. They forged at random, and a random forgery is refused even by a verifier whose weights have 28 bits, repeat, or do not depend on `s`.
`crates/lanes/tests/equations.rs` now makes its equations by hand, and notices seven more. Two change no verdict (testing one coordinate of eight times a point). Two
ignore that an R is no point, and no input was found that the sum then accepts.
