# An export missed a lost row just after the history files (yards-4)

**Found by** an independent tester of backups and archives, on real processes. **Fixed.**

**How it showed.** With `--files`, a row of `transfers` was deleted within 256 blocks after the last one in files. The export said `whole`, and gave its payee 10,001 for 17,001.

**Cause.** An export holds its count of rows against two other tables, but not for blocks in files. It read 256 blocks at once, and judged them all by the first.

**Fix** (`archive/src/query/replay.rs`). The count begins right after the last block in files. It costs nothing.

**Test.** `a_replay_notices_a_lost_row_just_after_the_files`, in `archive/files.rs`.
