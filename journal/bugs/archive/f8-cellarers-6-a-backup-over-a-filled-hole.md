# A backup that was put back over a filled hole lost blocks unseen (f8-cellarers-6)

**Found by** an independent test of the fixes for holes in the record. **Fixed.**

**How it showed.** The backup ended within the hole. The archive signed on, and an export of its record failed.

**Cause.** The scrub blamed the segment after a break, and custody looked only at the one before it. So custody found the blamed file sound, and dropped the find.

**Fix.** Both use one check: a segment is whole, and leads to the next by its checksum and by every shard's height.

**Test.** `custody::the_checks_find_the_hole_that_a_backup_leaves_when_it_is_put_back_over_part_of_a_filled_one`.

**Cost.** The scrub also reads the head of each next segment.

**The blocks were still lost** if validators had dropped them by the scrub's next pass. So each mended segment that has blocks now has a second copy under `files/`, and a patch takes its blocks from those first. Every start reads the filled holes again.
The test is `custody::no_backup_that_is_put_back_over_a_filled_hole_loses_a_block_that_was_signed_for`. It costs the size of the hole. Until the next start or scrub, an export takes the break for a hole.
