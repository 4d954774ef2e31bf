# The loss of a shard's first snapshot went unnoticed (f8-history-8)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** Nothing was logged or counted. Once the index was lost too, it could not be rebuilt, although `openings/` was at hand.

**Cause.** The scrub looked only for the snapshots of a declared base.

**Fix.** Whoever reads a segment also checks the snapshots that its `Base` and `Gap` entries name. One that is lost is a hole. An opening is made again from `openings/`, or from a later shard's warrant.

**Test.** `custody::the_checks_name_a_lost_first_snapshot_…` and `stores::a_hole_in_a_replica_is_fetched_again`.

**Cost.** The scrub decodes the entries of under 4 KiB.
