# An archive that answers nothing (U33), a frozen one (archive-5), and a deletion that waits (U47)

**Found by** reviews. **Readers are mended. The archive itself is as it was.**

| Case | Now | Why it stays |
|---|---|---|
| It rebuilds its index, or its clock has gone back a day | It refuses the hello, or has ended, so a reader with two archives turns to the other | A rebuild must execute what is kept |
| It is killed while its store is away | It cannot read from its checkpoint on. Readers turn from an archive that is stale ([f8-history-3](f8-history-3-no-turn-from-a-hung-archive.md)) | Segments could stay in the folder until the index's checkpoint has passed them. But a stuck index would then fill the disk that the store is there to spare. That was weighed, and not built |
| It is frozen | Readers turn from it within one question | Its standby still waits for the lock: see [archive-5](archive-5-a-frozen-writer.md) |
| A deletion waits for `--confirm-delete` | `ridgeline_archive_not_deleting` is 1 | |
| An id without its expiry is not found after a deletion | `gap` | That is true: it may have been in a deleted day |

**Tests.** `links::a_reader_turns_to_the_next_archive_when_one_stops_or_is_silent`, and those of f8-history-3.
