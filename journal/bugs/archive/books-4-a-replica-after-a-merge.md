# A replica's readers lost the files that a merge had moved (books-4)

**Found by** an independent tester of the archive. While a replica lagged behind a merge, old fares gave `archive-down`, and the log spoke of a lost file.

**Cause.** The sources moved to `superseded/` as soon as the primary had committed, and readers did not look there.

**Fix.** They find a file by its checksums, wherever it lies: see [books-1](books-1-old-files-over-new-ones.md), also for the cost.

**Test.** `a_reader_whose_replica_lacks_a_merge_finds_the_files_that_it_lists`.

**A second cause.** After that fix, one look-up in about 230 still failed, in two runs of four. A replica that lags cancels a question at once if it holds a lock that the dropping of a partition needs.
Such a question is now put again. The test is `a_question_that_a_replica_cancels_for_its_replay_is_put_again`.
