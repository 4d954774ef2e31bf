# A new index dropped the whole history before an accepted hole (f8-stokers-2)

**Found by** an independent test of the archive's holes. **Fixed.**

**How it showed.** A backup lacked one segment. After `--accept-gaps` the index listed 0 of 239 fares from before it.

**Cause.** That of [f8-stokers-1](f8-stokers-1-a-lost-segment-brought-deletion-nearer.md): the search for a height ended at the hole, so the index began there.

**Fix.** The same.

**Test.** `record::a_reader_from_any_height_begins_before_every_hole_that_may_have_had_it`.

**Cost.** None.
