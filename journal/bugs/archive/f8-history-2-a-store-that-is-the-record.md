# A store that was the record's own folder deleted the record (f8-history-2)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** With `--record` on its store's folder, an archive deleted all 24 of its files, and ran on.

**Cause.** The store "had" each file, which was the file itself, so the local one was removed.

**Fix.** The two folders are compared by device and inode at the start, and the file's two parent folders before each removal. A probe file in the record's folder must not show in the store, which catches a folder that is mounted twice.

**Test.** `custody::a_store_that_is_the_record_under_any_name_is_refused_and_loses_nothing`. The probe has no test of its own, since that takes a mount.

**Cost.** None.
