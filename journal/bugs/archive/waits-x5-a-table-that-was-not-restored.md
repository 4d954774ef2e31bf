# A restore that lost one table said "never executed" of a paid fare (waits-x5)

**How it showed.** An independent review attacked waits-x3. Without `--single-transaction`, `pg_restore` goes on after a table has failed, makes all
the indexes, and exits with 1. With `transfers` left empty so, the archive denied a paid fare.

**Cause.** The check looked only for indexes. Nothing said that a table should have had rows.

**Fix.** The row of `archive` notes each table that has rows, in the transaction that first fills it. `pg_restore` fills a table wholly or not at all, and the
archive never empties one. So a database is not used if a noted table is empty, or if `archive` has not exactly one row, as after a restore over old tables.
That covers `gaps` too, which has no index.

**Test.** `a_database_of_which_one_table_was_not_restored_gives_no_answer`.

**Cost.** A new column, and one more statement in each transaction on PostgreSQL. Rows that somebody deletes by hand, or that are lost from a dump
made with `--inserts`, are noticed only if none is left.
