# A record's backup made no export (f8-operator-3)

**Found by** an independent test of the operators' tools. **Fixed.**

**How it showed.** A copy from within 30 s of a shard's daily snapshot failed with "its snapshots fit together only with the blocks … which it lacks".

**Cause.** A snapshot is finished before the segment of its moment, and only each shard's newest was tried.

**Fix.** Snapshots that the blocks do not reach are passed over, and so are damaged ones. The export then executes the blocks after the older ones.

**Test.** `custody::a_copy_whose_newest_snapshot_is_ahead_of_its_segments_or_damaged_has_states_that_fit`.

**Cost.** Such an export executes a day more.
