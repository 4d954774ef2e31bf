# After a failover, rows were dropped that no listed file held (deps-1)

**Found by** an independent tester of what the code relies on. A paid fare was "never executed".

**Cause.** One transaction saw the files listed, and another dropped the rows. The connection was renewed between them, to a replica that lacked the listing. Two more steps had that mistake.
A partition was listed if its heights were unchanged, though on the replica it could be open again. A merge was listed with no look at its sources.

**Fix.** A step holds what it rests on, and the transaction that takes the step compares that again: a partition's `Closure`, or a volume's `Manifest` of checksums. The files are also read whole
before rows go, since hours may pass while a dump is waited for. A database that the old mistake has harmed is refused as damaged, and is restored from the other archive.

**Cost.** One more read of each partition's files, and a small query for each 4,096 movements that are copied.

**Tests.** The two failovers of `interruptions.rs`; `no_row_is_dropped_for_a_file_that_was_damaged_after_it_was_listed`; `a_database_that_has_dropped_rows_of_which_it_lists_no_files_gives_no_answer`.

**The other deletions** were read. Checkpoints, marks, committees, closed holds and a thief's rows each go in the transaction that shows why. `restore-archive` deletes no database.
The archive reads its checkpoint's height again before each signature.
