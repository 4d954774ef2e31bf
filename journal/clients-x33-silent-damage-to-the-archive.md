# Silent damage to an archive's database can deny a paid fare (clients-x33)

Open.

**How it shows.** One flipped bit lowers the count of entries in a page of SQLite's index. The fare whose entry is gone is then "never executed", and its payer may pay again.
A write that the disk has lost should do the same, and a list can lack a line likewise. Those two were not tried.

**Cause.** SQLite keeps no checksums, and nor does PostgreSQL 15 unless it is told to. The archive believes its database where that says that it has no such row.

**What was tried.** [clients-x32](clients-x32-a-flipped-bit-denied-a-fare.md) checks the entries around the one that is missing. That catches a changed entry, but not one that is gone: its neighbours are sound.
Only the table would show it, and reading that for each answer takes as long as the archive is large.

**What would mend it.** A checksum on each page, or entries that name their successors. Either changes the database's format, and neither was built.

**Test.** `an_index_that_has_lost_an_entry_denies_no_paid_fare`, in `crates/archive/tests/archive/damage.rs`, is expected to fail.
