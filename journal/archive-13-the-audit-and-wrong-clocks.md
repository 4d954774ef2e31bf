# The audit called true books unbalanced when clocks differed (archive-13)

**How it showed.** One shard's clocks were 16 s ahead, and another's 16 s behind. A fare that crossed between their readings was reported as a credit without a debit.

**Cause.** The sender's block time was compared with the receiver's, to tell whether the debit should have appeared by then.

**Fix.** It is compared with the auditor's own clock at the moment when all first snapshots were in hand, plus 30 s. A shard whose clocks are over 20 s ahead of
that clock has its present snapshots refused. Counting from the later of the two snapshots is not enough, since a liar can serve old ones.

**Tests.** `true_books_are_not_unbalanced_when_two_shards_clocks_differ` and `true_books_are_not_unbalanced_by_old_snapshots_of_a_shard_whose_clocks_are_ahead`,
in `crates/audit/tests/audit/true_books.rs`.

**Cost.** None to speak of: a true credit without a debit is reported about 30 s after the snapshots were fetched.
