# Migrating from SQL

The databases kept no payers' signatures, so no blocks can be made from them. Yet an index must be one that can be thrown away.

| Option | |
|---|---|
| Write the rows straight into the index | That index is then the only copy, and must be backed up for ever |
| Move all rows to Parquet first | Needs the old writer, which was to go. Holds, marks and checkpoints have no place there |
| Keep a dump of the rows in the record, and load it into every new index | Chosen. A migration and a rebuild are the same code |

The old Parquet files are copied into the record too, and read as they are. The dump is listed last, and only once it has loaded, so a failed migration leaves only unused files.

**Checked on the way:** the pages' checksums and seals of the old formats, each block's transfers against its header, each transfer against its id, and the count of debits.

**Only `migrate-archive` migrates.** At first a SQLite file was migrated as its archive started, since `ridgeline up` has nobody to ask. [A crash then closed the way back](../bugs/archive/f8-operator-11-a-restart-migrated.md). Readers never migrate: they may not be allowed to write, and it can take an hour.
The file is not touched, so an old gateway goes on reading it, and says `behind`.

**The test.** The last release wrote an archive on each database, with gaps, moves, holds and files, and answered every kind of question. `archive/migration.rs` requires the same answers after a migration, and again from the record alone.
