# A lost entry of the archive's index denied a paid fare (clients-x33)

**How it showed.** One flipped bit lowered the count of entries in a page of SQLite's index. The fare whose entry was gone was then "never executed", and its payer might pay again.
A write that the disk had lost did the same, and so did a row that was missing in PostgreSQL.

**Cause.** SQLite keeps no checksums, and nor does PostgreSQL 15 unless it is told to. The archive believed one search that found no row.
The check of [clients-x32](clients-x32-a-flipped-bit-denied-a-fare.md) looked at the entries around the missing one, and those were sound.

**Fix.** Each transfer's id is also written to a second table, `ids`, in the same transaction. A transfer is "not found" only if both tables lack it. If only `ids` has it,
the archive says that its database is damaged. The two share no page, so it takes damage in two places to hide a transfer. A checksum on each page would not have caught a lost write, since the old page is sound.

**Tests.** In `crates/archive/tests/archive/damage.rs`, `a_flipped_bit_in_the_transfers_or_their_indexes_denies_no_paid_fare` harms each byte of the pages' headers, of each entry of the index and of `ids`, and of one transfer's row.
`a_write_that_the_disk_has_lost_denies_no_paid_fare` and `a_row_that_postgres_has_lost_denies_no_paid_fare` try the other two cases. All three failed before.
`a_sound_database_is_never_called_damaged_while_it_is_written` asks both databases while an archive and its standby write. It fails if `ids` is asked last.

**Cost.** The database's format is 3. One of format 2 is refused and left as it is, and there is no migration: it belongs to a network from before [format 4](../../decisions/format-4.md).
Each look-up by id is one more query, and each transfer one more row. With 100,000 fares a SQLite file grew by 8%. On a busy machine, writing them to PostgreSQL took
13 to 18% longer in three pairs of runs, and SQLite's times varied too much to tell. The archive was not measured at rush hour again.
Damage to other tables is [clients-x34](clients-x34-damage-to-the-archives-other-tables.md).

**Review.** An independent review saw the three tests fail without the fix. Copies of both databases, made as the runbook says and then written further, found every fare and reported no damage, with declined fares and the largest amounts among them.
