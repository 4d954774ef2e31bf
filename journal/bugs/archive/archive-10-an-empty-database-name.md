# With an empty name, the archive signed for blocks that it kept nowhere (archive-10)

**How it showed.** `RIDGELINE_ARCHIVE` was set and empty. The archive ran and signed, the validators dropped the blocks, and nothing was kept.

**Cause.** SQLite opens a temporary database for an empty name.

**Fix.** An empty name, `:memory:` and `file:…` are refused.

**Test.** `an_archive_refuses_a_database_that_would_end_with_it`, in `crates/cli/tests/processes/databases.rs`.

**Cost.** SQLite's `file:` addresses no longer work. Name the file.
