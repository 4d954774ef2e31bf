# A page that SQLite's own tool had restored kept its checksum (storms-1)

**Found by** the independent check, in `hail-with-reboots` with seed 15105. **Fixed.**

**How it showed.** After a `.restore` under a running gateway, the archive ran on and was killed, and `sqlite3` opened the file. Every later start called it damaged. No answer was wrong.

**Cause.** That restore puts pages into the log with their checksums. Only a read from the main file cleared those. So the archive logged a changed page with its old checksum, and `sqlite3` moved that into the file.

**Fix** (`sql/sqlite/checksums/log.rs`). A read from the log clears it too, if the file has checksums and this one is right. To clear those bytes in every case would destroy rows of an older file.

**Cost.** A checksum for each read of such a page. A file that is harmed already needs `VACUUM`, as docs/archive.md says.

**Test.** `pages_that_sqlite3_has_restored_through_the_log_…`, in `archive/checksums.rs`.
