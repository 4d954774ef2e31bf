# A long search of a history file lost its session

**Found by** reading, and reproduced in a test. **Fixed.**

**How it showed.** An export that accepts a gap searches the history files for credits. If one file took over 30 s, PostgreSQL ended the idle session, and the export failed with "connection closed" after four tries.

**Fix** (`query/filed_credits.rs`). The search puts a query each second. The limit stays, since it frees the locks of a reader that has frozen.

**Cost.** That query, and a look at the clock for each row.

**Test.** `sessions::a_long_search_of_a_history_file_keeps_its_session`.

**Two leads beside it** were read, and not run. Neither can give a wrong answer, and each got its line in the manual.
Nothing converts an archive between SQLite and PostgreSQL, so a lost one goes on as a copy of the other's kind.
`RIDGELINE_ARCHIVE_FILES` names one folder, so an export from two archives fails on the checksum of the second's first file.
