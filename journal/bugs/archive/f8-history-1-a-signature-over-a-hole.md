# An archive signed over a hole in its record (f8-history-1)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** An archive was restored from a replica that lacked its last segment but one, or its bucket went back by 5 s while it ran. It logged the file as missing, and signed. Validators then dropped those blocks.

**Cause.** It signed for the tips of its newest stored segment, which stand for all below them. Only the scrub looked at older files, and it only reported.

**Fix.** `record/custody.rs` reads each segment back when its wait ends, looks for all older ones, and allows no signature while there is a hole. `record/mending.rs` fills a hole with blocks that are fetched again. See [the decision](../../decisions/reading-back.md).

**Test.** `custody::every_block_that_is_signed_for_can_be_read_…` (40 seeds), `custody::a_copy_with_a_hole_…`, `custody::an_old_hole_and_its_acceptance_are_remembered`, and `stores::a_hole_in_a_replica_is_fetched_again`. `records::a_damaged_segment_is_shown_…` used to assert that an archive signs on past an old damaged segment, and now asserts that it does not.

**Cost.** A segment is fetched from the store twice more. A hole that nobody can fill stops an archive's signatures until an operator puts the file back or accepts the gap.
