# A flipped bit in a crashed archive's log shortened an export (depots-13)

**Found by** an independent tester of the operator's tools. **Fixed.** The export lacked every later fare, and said `whole`.

**Cause.** After a crash, SQLite ends its log at the first bad frame, so no later check sees that.

**Fix.** An export first reads the log itself, and refuses the archive if a sound commit with the log's salt follows a bad frame. `restore-archive` gives a copy without those blocks, for whoever has nothing better.

**Cost.** One reading of the log. A power cut can leave the same pattern, and is refused too, until the archive has run and been stopped, or has written past it.

**What stays.** Damage to the very last commit frame looks like a torn write.

**Test.** `a_flipped_bit_in_a_crashed_archives_log_does_not_shorten_an_export`, in `archive/checksums.rs`.
