# `ANALYZE` in `sqlite3` makes a sound archive count as damaged (K24)

**Found by** a review, and reproduced. **Open.** No answer is wrong, nothing is lost, and the error leads to the cure.

**Cause.** Another program changes a page, and leaves its old checksum. That is just what damage looks like.

**Considered, and not built.** Those commands change the schema's pages and the list of free ones. Leaving these unchecked would let a flipped bit hand out a page that is in use.
Marking the file read-only for other programs would shut out the last release too.

**Test.** `a_file_that_sqlite3_has_analyzed_is_sound`, which is expected to fail.
