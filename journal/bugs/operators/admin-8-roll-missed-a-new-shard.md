# `roll` missed a shard that was added meanwhile (admin-8)

**How it showed.** An independent tester of the operator's tools found it. It exited with 0, and 7 of 22 validators were not restarted.

**Cause.** It listed the shards once.

**Fix.** It reads the directory again until every listed validator has been visited.

**Cost.** None.

**Test.** `a_shard_that_is_added_meanwhile_is_restarted_too` in `processes/rolling.rs`.

**It fails without the fix.** A review took out the second reading, and only 15 were restarted.
