# Going back to format 4 hid the history in files (K25)

**Found by** a review. The runbook's statements dropped the list of files, and what had moved was then "not found". Only a sentence warned of it.

**Fix.** They are one transaction, which fails if any partition has moved. `sqlite3` goes on after an error, but not within a line, so the check shares its line with `COMMIT`. It costs nothing.

**Test.** `the_runbooks_way_back_is_refused_once_history_is_in_files`, which runs the runbook's own text.

**Ending.** The way back to format 4 was dropped with rules 8, and this test with it.
