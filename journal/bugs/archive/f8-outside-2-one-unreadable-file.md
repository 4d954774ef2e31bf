# One unreadable file ended the checks of the record (f8-outside-2)

**Found by** an independent test of what Ridgeline relies on. **Fixed.**

**How it showed.** After a bad sector, or a 403 or 500 for one object, nothing was counted, and later damage was never found.

**Cause.** Any failure of storage ended the pass.

**Fix.** `Record::judge` blames a file that fails twice while the store answers for another name, and the pass goes on. The check of a migration's copies uses it too.

**Test.** `custody::the_checks_name_a_lost_first_snapshot_and_go_on_past_a_file_that_cannot_be_read`.

**Cost.** Segments in an archive class such as Glacier count as holes.
