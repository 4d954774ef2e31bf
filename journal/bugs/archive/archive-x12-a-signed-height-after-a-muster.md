# After a muster, a validator's word never counted towards "not found" (archive-x12)

**How it showed.** In an independent review of [archive-1](archive-1-not-found-too-soon.md). After a power cut, a shard opened its next view
without one validator. That one then voted as usual, but its status said that it had signed height 2^64 − 1, until the view or the epoch changed.
No archive passes that height. So with two others dead or lying, a look-up without the expiry could only get `behind`. No answer was wrong.

**Cause.** A muster raises the marks of all three kinds of ballot to the greatest height (R6), and the signed height was the highest of the marks.
Only an `Open` of a later view replaces the mark for `Open`s.

**Fix.** Those marks name no block, and are left out. The lock and the tail that the muster has adopted cover all that can be final up to its fence.

**Tests.** `after_a_muster_the_signed_height_is_one_that_the_shard_will_pass` and `the_signed_height_counts_a_forgotten_vote_that_a_muster_has_adopted`,
in `crates/validator/tests/sieges/musters.rs`.

**Cost.** None.
