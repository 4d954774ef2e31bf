# `ANALYZE` in `sqlite3` made a sound archive count as damaged (K24)

**Found by** a review, and reproduced. **Fixed.**

**Cause.** Another program changes a page, and leaves its old checksum. That is just what damage looks like.

**Fix.** Such commands change only the schema, the list of free pages and their own object. If a page of the schema is stale as the file is opened, SQLite's `integrity_check` runs.
If that passes, the stale checksums are cleared from the pages that hold none of the archive's tables and indexes. Those keep theirs.

**Not chosen.** Never to check those pages would let a flipped bit hand out a page that is in use. To mark the file read-only for other programs would shut out the last release too.

**Cost.** One reading of the whole file after each such command. A reader that may not write says `damaged` until the archive has run. Damage to the schema's text that SQLite's check passes is only logged.

**Test.** `a_file_that_sqlite3_has_analyzed_or_indexed_is_sound_and_still_guarded`. The test of the manual's cure now rewrites rows, since `CREATE INDEX` needs none.
