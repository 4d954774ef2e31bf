# A stored order was said to have another `--valid-for` (after-7)

**Found by** an independent tester of recoveries.

**How it showed.** The same `hold`, before and after an upgrade of the command, exited with 1.

**Cause.** 4eb78bfe read the clock twice, and the two times were compared to the microsecond.

**Fix.** Their difference is rounded to seconds.

**Cost.** None.

**Test.** repeated_grants.rs, `a_stored_order_whose_times_are_a_moment_apart_has_the_same_validity`.
