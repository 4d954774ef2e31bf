# An export from an index that had lost its last writes was short (U5)

**Found by** a review, and left. An independent test then got 19 of 40 fares with exit code 0. **Fixed.**

**Cause.** The index's journal is not synced, and is read up to its first bad batch. A running archive catches up from its record, but an export took that moment for the last. A power cut does the same, and may leave no trace.

**Fix.** For a stopped archive's index, an export looks at the record beside it, and reads that too if it has a later transfer or operation.
If the journal has bytes that cannot be read and no record is at hand, the export is refused until it gets `--record`, or `--accept-gaps`, with which it warns.

**What stays.** If the record is elsewhere and is not named, and a power cut has cut the journal exactly between two batches, nothing shows it. The export says how far it has counted, and the runbook names every record.

**Test.** `short_indexes::an_export_from_an_index_that_has_lost_its_last_writes_is_not_short`.

**Cost.** The record's last segment is read. If it has more, the export takes as long as one with `--record`.
