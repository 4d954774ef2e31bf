# Every local user could read riders' travel (security-9)

**How it showed.** Under umask 022, a fare was readable in each validator's log, in a backup and in the SQLite archive.

**Cause.** They were made with the default modes.

**Fix.** A data folder is made with mode 0700, and a SQLite archive with 0600, which SQLite gives to its other files too.

**Test.** `other_users_of_the_machine_cannot_read_a_log_a_backup_or_an_archive` in `crates/cli/tests/security`.

**Cost.** A gateway that runs as another user needs a `chmod` of the SQLite file. Folders and files that exist already keep their modes.
