# One flipped bit in an archive's record of how much it holds denied a paid fare (clients-x34)

**How it showed.** One flipped bit dropped a row of `gaps`. A fare that was paid within that gap was then "never executed", and its payer might pay again.
One flipped bit in `shards` did the same to a fare that was not archived yet.

**Cause.** SQLite keeps no checksums, and nor does PostgreSQL 15 unless it is told to. The archive believed what its database said of how much it holds.

**Fix** (`archive/seal.rs`). A shard's row in `shards` now holds a *seal*: one checksum of that row and of all the shard's rows in `gaps` and `marks`.
A reader fetches the three tables in one statement, so that they are of one moment, and checks every seal before it answers. A writer checks the seal once it has locked the shard,
and renews it in the same transaction. So damage is never sealed over. If a write to one of the tables is lost, they disagree, or else they show an earlier moment and the archive is only behind.

**Tests.** In `crates/archive/tests/archive/damage.rs`, `a_database_that_has_lost_the_record_of_a_gap_denies_no_paid_fare` and `a_flipped_bit_in_how_far_a_shard_is_written_…` harm each byte of the two tables in SQLite.
`damage_to_sealed_rows_is_reported_and_never_sealed_over` changes and deletes rows in PostgreSQL. All three fail if seals are not checked.
`seals_hold_whatever_is_written_at_the_same_time` reads both databases while an archive and its standby write blocks, gaps and marks. It fails if a reader uses two statements.

**Cost.** `shards` has one more column, within the database's format 3. The three tables can no longer be edited by hand. One broken seal stops the archive's process, and all answers that rest on how far
it has come, until the database is restored. Each write has three more statements, and each question reads three rows for a shard where it read one.
With three shards, in one pair of runs on a busy machine, a look-up went from 43 to 66 µs in SQLite and from 0.85 to 0.98 ms in PostgreSQL.
Writing an empty block went from 64 to 107 µs, and from 2.0 to 3.6 ms. That cost is for each transaction, not each fare. Rush hour was not measured.

**Review.** An independent review found no sound database that was taken for damaged. It made 17 random runs, 5 of them on PostgreSQL, in which two writers mixed blocks, gaps, marks, crashes,
a retirement and reopened days, with rewinds to a backup in SQLite. It also tried the runbook's dump and restore. A shard has at most two marks, but gaps are kept for ever, and each write now reads them twice.
With rows for 48 shards and 100 gaps each, writing an empty block took 1.0 ms in SQLite and 8.5 ms in PostgreSQL, against 0.3 and 6.3 ms with one gap in all. Reading the seals then took 15 ms in both, against 0.3 and 1.5 ms.

The rows of lists have no seal: [clients-x35](clients-x35-a-list-can-lack-a-damaged-line.md).
