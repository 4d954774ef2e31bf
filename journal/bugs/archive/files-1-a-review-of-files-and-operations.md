# What an independent review of history in files found (files-1)

Each was found by reading, and has a test in `crates/archive/tests/archive/files.rs` or `crates/cli/tests/processes/archived_operations.rs`.

| What went wrong | Now | Why it was missed |
|---|---|---|
| A merge deleted its sources at once. A dump from before it, or a lagging replica, then listed files that were gone, and the archive refused to start. The last source lives only during the merge, so no backup need have it | They wait in `superseded/` for `--keep`, and come back if the database lists them. Left in place, they would count twice in DuckDB | No test took the database back |
| Two processes with different folders each moved some partitions, and readers were sent to one folder | No row moves or is dropped for a folder that lacks the files so far | The folder was checked only as it was taken, when there were none |
| In SQLite, a merge that ended before its last partition's rows were dropped made statements say `damaged`. It leaves out the key by which those credits find their transfers | Only partitions whose rows are gone are merged | The tests dropped rows first |
| A look-up of a card's debit gave the shop, and any gate, all that the card had ever spent. A payee of a mandate could list the debits that paid only the others | `total` takes the account's history, or a bound payee's. The list leaves those debits out | The test had one mandate, with one payee |
