# After an accepted hole, a restored archive signed for blocks that it could never execute (f8-cellarers-4)

**Found by** an independent test of the fixes for holes in the record. **Fixed.**

**How it showed.** It was never ready, and its record made neither an index nor an export, while validators dropped blocks on its word.

**Cause.** Only the index took snapshots, and it never passed the hole.

**Fix.** A hole is accepted only once the record has a snapshot after it of each running shard. The index passes over the hole to those, and answers `gap` in between. `--reindex` refuses to give up an index while a hole is known.

**Test.** `holes::a_record_with_an_accepted_hole_makes_an_index_and_an_export_of_what_came_after_it`.

**Cost.** Acceptance waits for a state of each shard that is not named in `--without`.
