# An export tried to write to an archive that had a gap (depots-6)

**How it showed.** For an independent tester of the operator's tools, `export --accept-gaps` failed with "attempt to write a readonly database" if any hold was open.

**Cause.** The fix of tools-4 lists a gap's holds whenever a checkpoint is opened. An export opens one too.

**Fix.** Only the writer lists them.

**Cost.** None.

**Test.** `a_gap_that_is_accepted_ends_its_shard_before_it` now has an open hold, and failed with it before.
