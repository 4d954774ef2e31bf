# Migrated history outlasts `--delete-after` (f8-migration-x1)

**Found by** a review. **Open, but no longer silent.**

**How it shows.** With five years migrated and a limit of seven, nothing is deleted until seven years after the migration.

**Cause.** History is deleted up to a snapshot of every shard, from which an index can begin again. The old databases kept only their last state, and no signatures from which to execute blocks.

**What was done.** While history is overdue for this reason, the archive's log says so, and `ridgeline_archive_not_deleting` is 1.
A fix would write the record's copy of the rows again without the oldest volumes, and work out the authorizations that were open at that edge from the rows. That was not tried.

**Test.** `migration::migrated_history_that_outlasts_the_limit_is_not_kept_in_silence`, which ends with the expected failure.
