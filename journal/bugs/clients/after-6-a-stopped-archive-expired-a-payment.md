# Beside a stopped archive, a short-lived payment expired (after-6)

**Found by** an independent tester of recoveries.

**How it showed.** `pay --reference --expires-in 2` expired three times of three.

**Cause.** It was signed before the wait for the archive.

**Fix.** What is sent is signed after the checks. Operations have a fixed life of 30 s, and are left as they were.

**Cost.** One more signature.

**Test.** second_folders.rs, `the_wait_for_a_stopped_archive_is_not_taken_from_a_transfers_life`.
