# One liar made the audit call true books unbalanced (archive-4)

**How it showed.** Within 20 s after a shard was added, a liar in governance served a true snapshot from before that. The audit left the new
shard out, and found money missing.

**Cause.** The list of shards came from that one snapshot.

**Fix.** If any shard's snapshot holds a later directory with other shards, the audit begins again with it. A shard cannot send money to one that
it does not know. The audit never goes back to an earlier directory.

**Test.** `one_liar_in_governance_cannot_make_true_books_unbalanced_by_hiding_an_added_shard`, in `crates/audit/tests/audit/true_books.rs`.

**Cost.** An audit that meets such a change fetches the snapshots twice.
