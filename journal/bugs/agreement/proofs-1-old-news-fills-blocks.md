# Old credits and old successions fill an honest leader's blocks (proofs-1, proofs-2)

**How it showed.** A liar of any shard brought each new credit in a true slice with the 4,095 before it: 100 credits took 17 MB of every log,
instead of 0.2 (proofs-1). A page of successions could be padded with 2 MB of any bytes, as a succession that the receiver knew (proofs-2).

**Cause.** Whoever brings an entry chooses how much of it is old, and the leader put it in its block as it came.

**Fix.** The leader cuts off what its draft has already (`relay/arrivals.rs`), and a follower what its tip has. The shorter slice's proof follows from the
longer one's (`Proof::without_first`). No format changes, and nothing is refused.

**Tests.** The stories in `padding.rs`, and `a_proof_without_its_first_leaves_is_the_proof_of_the_rest`.

**Cost.** One more hashing of a slice that overlaps. A liar can still bring each credit in a slice of its own, at about 1.5 KB each.
