# A hole in which a shard had retired could not be filled (f8-cellarers-5)

**Found by** an independent test of the fixes for holes in the record. **Fixed.**

**How it showed.** The other shards' fares were never fetched again, and `--accept-gaps` gave them up too.

**Cause.** A hole was filled for all shards or for none, and it asked for the empty blocks above a retirement notice.

**Fix.** A retired shard may end anywhere above its notice, as it does when it is first followed. With `--accept-gaps`, each shard gives what it still has.

**Test.** `holes::a_hole_is_filled_without_the_empty_last_blocks_of_a_shard_that_has_retired` and `custody::a_hole_that_is_filled_without_one_shard_has_the_others_and_stays_a_hole`.

**Cost.** Such a partial segment takes the place of a damaged one, as a whole one does.
