# A killed restore, a second genesis, and a dry run that checked nothing (admin-leads)

**How it showed.** An independent tester of the operator's commands saw three things. A killed `restore` called its own half a copy newer than any backup. With a second genesis of the same keys, `deploy check` passed and the validators never reached a quorum. `submit --dry-run` passed an unsigned short muster.

**Cause.** Nothing marked a copy as unfinished, or a disk with its network. Only validators checked a short muster.

**Fix.** `restore` marks the folder until it is done, and clears a marked copy on which no validator has run. A start notes its network in the data folder, and later starts and `deploy check` compare it. The dry run checks the signatures against governance's operators, or else those of the genesis.

**Cost.** A disk of an earlier build is marked only at its next start.

**Test.** `backups::a_restore_that_was_killed_…`, `disks::a_disk_that_has_run_is_refused_…` and `reboots::one_command_resumes_…`.
