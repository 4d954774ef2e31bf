# A second verifier, and how to know that it agrees

**The problem.** A gate in TypeScript must accept exactly what a validator accepts (M6). `vectors.json` held only true
values, and a verifier that checks nothing passes those.

**Verdicts, stated by hand.** `verdicts.json` has 166 good and forged inputs. Each names the step of `docs/formats.md`
that must refuse it, so that a forgery caught for the wrong reason fails too. The Rust test does not compute the expected
verdicts: it is held to them like any other verifier. In the fixtures every epoch had the same keys, which would hide a
mix-up of epochs, so these vectors give each epoch its own.

**Signatures.**

| Option | Wrong verdicts, of our 41 | A receipt of seven signatures |
|---|---|---|
| Node.js 20's own Ed25519 (OpenSSL) | 21 | not timed |
| noble, with `zip215: true` | 0 | 10.5 ms (median of 200, on a busy machine) |

So it is noble, at a price that a gate can pay. ZIP-215's well-known 196 cases are not enough to tell: their keys are of
small order, so the hash `k` drops out of the equation, and a library that hashes `R` re-encoded passes them all. Twelve
of ours pair an ordinary key with a non-canonical `R`.

**The encoding is ours,** in 170 lines. It has to refuse all that Rust refuses, and each codec doubles as its type.
JavaScript's `TextDecoder` drops a leading byte order mark by default, which would change a transfer's id; there is a
vector for that.

**The gateway's word is never used.** `pay` ignores the status and the `outcome`, and looks only for a receipt. So a
gateway's `invalid` is `unknown` to the SDK, which judges invalidity itself before it sends. The archive's "not found"
could have been a sixth outcome. It has no proof, so it is a reason of `unknown`, and the worked gate decides for itself
to act on it. The gateway also makes Q3's visits to a bucket's earlier owners, but cannot prove that it did, so the SDK
makes them again.

**What the tests missed.** We deleted each of the SDK's 56 one-line checks in turn, and ran the tests that need no
network. Three deletions passed. One check cannot be reached. One was a rescue's warrant for another network. The third
was the call that verifies a balance at all: every test of reads used true proofs that were chosen to mislead, and none
a plain forgery. Both now have a test.
