# A copy that was made while old history was deleted could not be restored (f8-history-9)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** rsync took the old base first, and the snapshots last, when that base's were gone. The restored archive waited for them, although it had later ones.

**Cause.** A rebuild tried only the declared base.

**Fix.** A record that has no open segment is a copy. If its base's snapshots or first segments are missing, the first later base that is whole is declared (`record/restoring.rs`). A copy with no base at all is treated so only under `--delete-after`, and within that limit. To delay the deletion by a day would not do: the first copy of a large record takes longer.

**Test.** `retention::a_copy_that_is_made_while_a_day_is_deleted_begins_at_the_next`.

**Cost.** Such a copy begins a day or two later. A copy that has lost those files in another way is treated alike, with a warning.
