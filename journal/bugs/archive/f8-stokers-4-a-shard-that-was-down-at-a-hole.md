# A shard that was down when a hole was accepted was never indexed again, but was signed for (f8-stokers-4)

**Found by** an independent test of the archive's holes. **Fixed.**

**How it showed.** After `--accept-gaps --without 0` the shard came back, and dropped blocks on the archive's word. The archive was never ready, and its record made no export.

**Cause.** The snapshots after a hole were fetched once, as it was accepted.

**Fix.** Custody signs for a shard only once it has read back such a snapshot. The archive asks for each one that is lacking, with or without the option, and the index then reads the record again.

**Tests.** `custody::after_an_accepted_hole_a_shard_is_signed_for_only_once_it_has_a_snapshot_to_go_on_from`, and `holes::a_shard_that_was_down_when_a_hole_was_accepted_is_indexed_once_it_is_back`.

**Cost.** After an acceptance, signatures wait until the snapshots have left the folder for the store.
