# Three small fixes had gaps (security-x5)

An independent review attacked security-9, security-10 and archive-9.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Every local user could read a log that was started or restored in an empty `data/`, as the runbook for a lost disk has it | Only a folder that Ridgeline made was private | Logs, snapshots and their copies are made with mode 0600 | `nor_can_they_read_a_log_in_a_folder_that_was_there_before` |
| `//reader:hunter2@db/tollway` was printed in an error | It passed for a file | Any name with `@` is an address, unless it begins with `.` or a single `/` | `the_password_in_a_mistyped_address_of_a_database_is_not_shown` |
| A reference could begin a cell with `＝`, `＋`, `－` or `＠`, which East Asian spreadsheets are reported to take for a formula. None was run | Only the ASCII signs were guarded | These get a `'` too | `no_short_reference_begins_a_cell_with_a_formulas_sign` |

**Cost.** A backup must be run as the validator's user or as root, also where `data/` is open to others. A SQLite file with `@` in its name
needs `./` in front. Files that exist already keep their modes.
