# A current cursor of `events` was too old at another archive (f8-history-14)

**Found by** an independent test of the archive.

**How it showed.** After a retired shard's last day was deleted, a reader that had every event got `gap` from the other archive.

**Cause.** Archives end a retired shard at different idle blocks, and each held a cursor to its own last height.

**Fix.** The index keeps the height of the retirement's notice, and asks no more of a cursor. An index that lacks it learns it at its next deletion.

**Tests.** `a_cursor_that_has_all_of_a_retired_shards_events_is_never_too_old`.
