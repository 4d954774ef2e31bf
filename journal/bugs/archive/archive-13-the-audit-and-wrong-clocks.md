# The audit called true books unbalanced when clocks differed (archive-13)

**How it showed.** One shard's clocks were 16 s ahead, and another's 16 s behind. A fare that crossed between their readings was reported as a credit without a debit.

**Cause.** The sender's block time was compared with the receiver's, to tell whether the debit should have appeared by then.

**A first fix.** It is compared with the auditor's own clock at the moment when all first snapshots were in hand, plus 30 s. A shard whose clocks are over 20 s ahead of
that clock has its present snapshots refused. Counting from the later of the two snapshots is not enough, since a liar can serve old ones.

**Tests.** `true_books_are_not_unbalanced_when_two_shards_clocks_differ` and `true_books_are_not_unbalanced_by_old_snapshots_of_a_shard_whose_clocks_are_ahead`,
in `crates/audit/tests/audit/true_books.rs`.

**Cost.** None to speak of: a true credit without a debit is reported about 30 s after the snapshots were fetched.

**An independent review** got UNBALANCED all the same, with one liar in a shard whose clocks were 35 s ahead. Only the liar's old snapshots
passed for recent, and one of them was dated past the margin. Now five of the sender's seats must each show such a snapshot, and otherwise the
outcome is `unknown`. Test: `one_liar_cannot_make_true_books_unbalanced_in_a_shard_whose_clocks_are_far_ahead`. The cost is a second
more, and that a true credit without a debit is `unknown` while fewer than five answer.

**That was not enough either.** If that shard also stalls just as the fare becomes final, its honest followers show the same old block.

**The last fix uses no clock,** and replaces both rules above. For each stream, the receiver's state now holds the sender's height in the slice that last moved its cursor. A credit is one without a debit
only if a certified block of the sender, of that height or above, has sent fewer entries. A true chain never has such a block. An earlier one shows nothing, and the outcome is `unknown`.
Test: `nor_if_that_shard_stalls_in_the_moment_of_a_fare`.

**Its cost.** Eight bytes for each peer in a shard's state, so state roots and snapshots change. A true credit without a debit is reported as soon as the sender has reached that height. Whoever forges a slice can give it a height
that is far off. The audit then says `unknown` of that stream, until the sender has sent as many entries and their sums are compared.
Test: `a_credit_without_a_debit_never_passes_as_balanced_whatever_height_it_claims`.
