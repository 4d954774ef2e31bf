# A restored SQLite archive got the lost one's log (restore-1)

**How it showed.** An independent review followed the runbook, and copied the other archive's file to the place of a lost one. The copy was then
malformed, or silently older. A gateway that was running went on answering from the file that had been deleted.

**Cause.** SQLite applies a `-wal` to whatever database has its name. One is left by a crash, and also by a clean stop if a reader closes last,
as the archive's own monitor does. A reader's connections hold the file, and not its name.

**Options.** A step in the runbook, "delete the `-wal` too", mends neither the gateway nor a slip. SQLite's backup interface writes into the old database, so
readers would follow by themselves, but it needs that database to be sound. It also copies pages as they are, so it could add no checksums.

**Fix** (`sql/sqlite/replacing.rs`).

- `ridgeline restore-archive` copies with `VACUUM INTO`, which reads one moment of the source with its log. It checks the copy's network, indexes and seals.
  Then it moves the old database and its log aside, and renames the copy into place.
- Writers hold a lock on a file beside the database, so a restore is refused while one runs. Otherwise one could make a new log between the two renames.
- Before each question a reader compares the file's identity and time of change with those that its connections were opened on. It withholds an answer if the file was replaced meanwhile.
- An archive that is stopped empties its log, so the old runbook is right after a clean stop.

**Tests.** `crates/archive/tests/archive/restoring.rs`, and `crates/cli/tests/processes/archive_damage.rs`.

**The review.** An independent review read the order of renames and syncs, ran the case that had failed, and tried to restore over a running archive, which is refused. It changed nothing.
It also tried the days that came with this fix: a short year, and a day before the genesis or far ahead, are refused by name.
