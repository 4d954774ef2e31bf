# The fares dated `whole_since` were missing (f8-history-10)

**Found by** an independent test of the archive.

**How it showed.** `feed --from WHOLE_SINCE` exited with 0, and lacked the fares of just that time.

**Cause.** It was the date of the gap's last block, which is lost.

**Fix.** It is a microsecond later. Stored gaps are as they were.

**Tests.** `a_feed_from_whole_since_lacks_nothing`.
