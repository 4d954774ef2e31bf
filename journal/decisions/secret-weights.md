# Secret weights

**The problem.** In a call graph of a crowded network, signatures took a fifth of the validators' time with IFMA, and about a third with AVX2. Most of that is additions of points:
42 for a signature's key, 8 for the key's table, and 24 for its R, which is one for each digit of [its weight](sums.md).

**The weights were public,** hashed from the batch alone. A forger could therefore try batches at home until the errors of one cancelled, and that one would fool every validator.
Hence 2^130 weights. Now each process draws 32 bytes when it first verifies a batch, and hashes those in too. A weight has 13 digits, and there are over 2^81.

| | Public, 24 digits | Secret, 13 digits |
|---|---|---|
| a false batch passes | one try in 2^130 | one in 2^81 |
| a try costs the forger | a few hashes | a message that the victim verifies, at 50 µs or more |
| a success fools | everybody | that process. A block needs three honest votes, each under another secret |

A process that did nothing but verify forgeries, 20,000 a second, would be fooled in a year with a chance of 2^-41. Verifying takes variable time, and so may leak a batch's weights,
but only once that batch is fixed: any change draws them all anew. Whoever can read a validator's secret can read its key too, and would still need 2^81 hashes.

**This is a lower number than before, and we chose it.** It is the small-exponents test of Bellare, Garay and Rabin, whose bound is the number of weights. `DIGITS` in `lanes/src/weights.rs` sets it,
and each digit is worth five bits and 0.4% of a follower with AVX2.

A true batch passes under any weights, so no verdict depends on the secret, and the simulator replays as before.

| CPU, by [switches](warm-blocks.md#how-it-was-measured) | Followers | Leaders |
|---|---|---|
| IFMA | −2.1% ± 0.3 | −0.8% ± 0.6 |
| AVX2, forced on the same Xeon | −4.4% ± 0.2 | −1.1% ± 0.5 |

## Left on paper

- **Weights for which z and z·k are both short,** by lattice reduction: 72 additions, against 63 now.
- **Sums and differences of pairs of R,** which share digits: 17 additions for the 24, with public weights. We could not prove a bound for errors whose ratio is a power of two.
- **Tables in affine form** save a product in each of 42 additions, and cost 48 and an inversion.

## An independent review

**The argument holds, and the code does what it says. The cut can stay.** The review read `weights.rs` and both of its users, `lanes/src/batch.rs` and `Portable`, and redid the counts. It did not check the curve's arithmetic.

- **The count.** 13 distinct places of 239 are drawn by rejection, so without bias. The nth is moved up by n, so no two are adjacent and the highest bit is 250. Twelve signs are free, and the top one is plus.
  That gives 2^81.7 different integers between 1 and 2^251, below the group's order. None is zero, so a batch with only one false equation never passes.
- **The bound.** The sum is multiplied by the cofactor, so an error that counts has prime order, and at most one weight hides it.
- **The hash binds the batch.** It takes `k` and `s` of each equation, in order and at a fixed width. `s` is canonical, and `k` covers the encodings of R and the key, and the message. No byte of the stream is used twice.
  The same batch sent again gets the same weights, and so no new chance.
- **The secret** comes from the system, with no fallback, and only `weights` reads it. `weights` is public, but outside tests only the two sums call it.

Three things above are put too kindly. None changes the verdict.

- **20,000 tries a second is one core.** That is 2^-42.5 a year. A failed batch is also tried again in parts, under new weights. With 343 validators of 32 cores each doing nothing else, the chance that any is fooled is about 2^-29 a year.
- **Three honest votes protect only what is voted on.** A client, an archive or a validator that checks a certificate decides alone, so one success would mislead it. The bound for that process is the same.
- **A process that forks after its first batch shares its secret** with its children, as a Python server's workers may. It stays secret, but one success would fool them all.

Nothing stops the build if `DIGITS` is lowered, but the test `there_are_over_2_to_the_81` fails.
