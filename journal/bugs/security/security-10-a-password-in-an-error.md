# A mistyped address of a database was printed with its password (security-10)

**How it showed.** `postgresql+psycopg://reader:hunter2@…` or `host=db password=hunter2` was taken for a SQLite file, and named in the error.

**Cause.** Whatever did not begin with `postgres://` or `postgresql://` was a file.

**Fix.** A name with `://`, `=` or `@` is PostgreSQL's address, unless it begins with `.` or a single `/` ([security-x5](security-x5-three-small-leaks.md)). One that does not parse is refused without the parser's words, which can quote it.

**Test.** `the_password_in_a_mistyped_address_of_a_database_is_not_shown`, in `crates/cli/tests/processes/databases.rs`.

**Cost.** A file with such a name needs `./` in front.
