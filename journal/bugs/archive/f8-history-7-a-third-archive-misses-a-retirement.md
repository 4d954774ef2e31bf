# A third archive that was down for a retirement never caught up (f8-history-7)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** It was down for 6 s, and then needed a copy of another's whole record.

**Cause.** A retired shard's validators erased their keys and ended once any two archives had signed. Two are enough to free a log, but a log keeps `retain_bytes` beyond that, and a retired shard kept nothing.

**Fix.** They stay until every archive that is awaited has signed. The retirement itself does not wait.

**Test.** `two_archives::a_retired_shard_keeps_its_last_blocks_for_a_third_archive_that_is_down`.

**Cost.** Those validators keep their keys for as long as a listed archive is down, as they did with two. `admin remove-archive` lets them go.
