# An archive without its last checkpoint exited with 0 (books-2)

**Found by** an independent tester of the archive, with a SIGTERM while PostgreSQL was down. The runbook for copying an archive rests on that exit code.

**Cause.** The failure was taken for one to try again, and the loop then ended well, since it had been told to stop.

**Fix.** The checkpoint is tried for the 10 s that the manual gives it, and its failure is the process's. Whether one is needed is asked of the database, since a failover may have lost the last.

**Cost.** Such a stop takes 10 s. An archive that is stopped before it has ever reached its database still exits with 0.

**Test.** `an_archive_ends_well_only_if_its_database_has_taken_the_last_checkpoint`.
