# Five tables were not checked for emptiness until the first purge (N3)

**Found by** a review of the fix for [files-2](files-2-a-dump-as-the-first-partition-moves.md). **Refuted.**

The check is skipped only while partition 0 is listed in files and still has its rows. Answers then come from the files. `no_answer_needs_the_first_partitions_rows_once_its_files_are_listed`
empties each of the five in that state, and every answer stays the same, on the old code too.
