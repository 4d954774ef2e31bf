# Silent damage to an archive's database can drop a line from a list (clients-x35)

Open.

**How it shows.** An account's last row in `movements` is lost. Its history then lacks that line, and nothing says so. A changed row should show a wrong line in the same way,
and a search by reference should miss a transfer whose entry in that index is lost. Those two were not tried.

**Cause.** SQLite keeps no checksums, and nor does PostgreSQL 15 unless it is told to. The archive believes the rows that a search gives.

**What is guarded.** "Never executed" rests on [ids that are kept twice](clients-x33-silent-damage-to-the-archive.md), and on [sealed rows](clients-x34-damage-to-the-archives-other-tables.md).
Damage to both copies of an id still denies a fare. Receipts are verified, and a statement whose lines do not add up is refused.
The table `committees` has no seal, so a look-up without an expiry could count the word of keys that have left.

**Why no fix was tried.** A seal does not carry over: each page of a list would have to read all of the account's rows. Checking that balances follow from one another misses the newest line,
and does nothing for a search by reference. A second copy of every row would about double the writing, with which one archive only just keeps up. A checksum on each page needs a layer beneath SQLite, in C or in unsafe Rust.
A file system with checksums gives those, and so does PostgreSQL's `initdb --data-checksums`.

**Test.** `a_list_lacks_no_line_whose_row_is_lost`, in `crates/archive/tests/archive/damage.rs`, is expected to fail.
