# A hold that was made in a gap and then moved was never released (f8-keepers-5)

**Found by** an independent test of the operator's tools. **Fixed.**

**How it showed.** `holds release` exited with 0, and a rider whose account had left the shard with the gap kept 9,000 locked.

**Cause.** A hold was listed by its own operation, an opening, or the state at a gap's end. This one had left before that end.

**Fix.** When a shard takes a bucket's title, its open holds are read from the state, and those that the index does not have are listed. Parcels would not do, since a copy that was sent ahead may have a hold that has closed since.

**What stays.** An index that is already written gets such holds by `--reindex`. By reading, a hold is still not found if it was on its way between two shards at the snapshots from which history is kept, after `--delete-after` or `--reindex --since`.

**Test.** `operations::a_hold_that_was_made_in_a_gap_and_moved_…`.

**Cost.** One look-up in the index for each hold that moves.
