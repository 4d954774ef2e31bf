# A copy that was made during a deletion made no export (f8-vaulters-6)

**Found by** an independent test of the operator's tools. **Fixed.**

**How it showed.** The copy had one day's base, and only the next day's snapshots. `export --record` said that a snapshot was missing, until an archive had run on the copy.

**Cause.** Only a writer looked for the first base that is whole ([f8-history-9](f8-history-9-a-copy-during-a-deletion.md)).

**Fix.** An export's index begins at that base too, and writes nothing into the copy.

**Test.** `retention::a_copy_that_is_made_while_a_day_is_deleted_begins_at_the_next`.

**Cost.** An export lists the oldest day's files.
