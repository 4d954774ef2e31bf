# A validator went on beside a bookmark that it could neither open nor remove (review-2)

**How it showed.** A review read it. That bookmark would later vouch for a copy of the folder from before the run.

**Cause.** The removal's error was dropped.

**Fix.** The start fails, and names the file. Another user's file or folder still only draws a warning, since it is never believed.

**Cost.** Such a validator stays down until the file is removed.

**Test.** `a_file_of_ours_that_cannot_be_removed_is_not_taken_for_gone` in `node/src/bookmark.rs`.
