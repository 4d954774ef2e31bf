# Liars in other shards took a gateway's thread (clients-5)

**How it showed.** With six liars elsewhere who sent false successions, a fare in a faultless shard took 0.4 to 0.7 s, and not 43 ms.

**Cause.** Each bad reply cost the client a certificate's check, and its sender nothing.

**Fix.** A seat is charged 200 ms for a proof that fails, and 20 ms for one that an honest validator might have sent. While it owes over 2
s, its proofs are dropped unchecked. Successions have an account of their own, since an honest validator's may be what its other replies
need.

**Test.** `noise` in the client's `session` tests: of 10,000 false replies in a second, at most 16 are checked, where all were.
`floods::noisy_liars` in `crates/cli/tests/security` times fares on real processes.

**Cost.** An honest validator that shows old keys over a hundred times in a burst has some replies dropped, and they are asked for again.
Decoding is still not metered.
