# Silent damage to an archive's other tables can give a wrong answer (clients-x34)

Open.

**How it shows.** One flipped bit drops a row of `gaps`. A fare that was paid within that gap is then "never executed", and its payer may pay again.
A changed row of `shards` should do the same for a fare that is not archived yet, and a list can lack a line whose row is lost. Those two were not tried.

**Cause.** SQLite keeps no checksums, and nor does PostgreSQL 15 unless it is told to. The archive believes what its database says of how much it holds.

**What was tried.** [clients-x33](clients-x33-silent-damage-to-the-archive.md) keeps each transfer's id twice. That guards a fare that was archived, unless both places are damaged, and no other row.

**What would mend it.** A checksum on each page would catch a flipped bit in any table. The SQLite that is built in has none, and nothing of the kind was built. A file system with checksums gives them,
and so does PostgreSQL's `initdb --data-checksums`.

**Test.** `a_database_that_has_lost_the_record_of_a_gap_denies_no_paid_fare`, in `crates/archive/tests/archive/damage.rs`, is expected to fail.
