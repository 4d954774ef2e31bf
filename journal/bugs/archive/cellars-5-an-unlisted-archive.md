# An archive that ran before it was listed signed without lying apart (cellars-5)

**How it showed.** An independent tester of the fix of K11 started a second archive on the first one's PostgreSQL server, and then listed it. In 5 of 7 runs some validator dropped its log.

**Cause.** A key that was not listed was judged clear, and that held until the next verdict, a second after the listing.

**Fix.** Under rules 6 such a key gets no verdict, and its log says to list it.

**Cost.** It signs only once it has heard the other archive.

**Test.** `an_archive_that_is_not_listed_yet_does_not_count_as_lying_apart`, which failed before.

**An independent tester of this fix** (yards-6) found a further cost: an archive that only `node.toml` names never signs, so the log grows. No manual has that setting. Such an archive cannot be compared with the others, so that stays. Its log says what to run, and the changelog has the step.
