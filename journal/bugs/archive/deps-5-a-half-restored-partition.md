# A restore that lacked a partition's movements passed for whole (deps-5)

**Found by** an independent tester of what the code relies on. A statement left out a top-up and its spending, with exit code 0.

**Cause.** Only three of a later partition's five tables were looked at, since "lost movements show by their balances". They do not if they add up to zero.

**Fix.** All five must have an index. Empty `movements` are refused if the partition has a paid transfer, and empty `streams` if a debit has no credit in its own block.
That is worked out from the rows, so it holds for stored databases too. A partition that has lost only credits still shows by the balances, since those cannot cancel out.
The verdict was kept for a connection's life, and one to a pooler outlasts a restore. It is now kept for the tables and the server's start that it was reached on.

**Cost.** One query for each partition as a connection opens.

**Tests.** `nor_does_one_that_lacks_any_one_table_or_its_indexes`, `a_connection_that_outlasts_a_restore_looks_at_the_partitions_again`, `a_partition_that_never_had_movements_or_streams_is_whole`.
