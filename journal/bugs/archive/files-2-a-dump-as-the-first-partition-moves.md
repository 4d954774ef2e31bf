# A dump that began as the first partition moved (files-2)

Partition 0 is the parent tables, so it is truncated, not dropped. `TRUNCATE` empties a table for earlier snapshots too, and `pg_dump` takes its snapshot before
its locks. Such a dump exited with 0, and the archive refused its restore. It was found by reading, and reproduced with `pg_dump --snapshot`.

| The snapshot is from | The dump had | Now |
|---|---|---|
| before the files were listed | neither the rows nor the files' names | The rows stay until no such snapshot is left, by `pg_stat_activity` |
| after that | the files' names, and `archive.filled` saying that the tables have rows | Those bits mean nothing while partition 0 is listed and not yet purged |

Waiting alone does not do, since a dump can begin while the tables are locked for `TRUNCATE`. `DELETE` would spare old snapshots, but leaves the indexes at their size.
The test is `a_dump_that_begins_just_as_the_first_partition_moves_is_whole`.

## A replica's dump

That left a replica's snapshots unseen. With `hot_standby_feedback` they show in its slot or its sender's session, and are now waited for too. Without it nothing shows them.
But a replica does not replay the removal of a row that a snapshot can see: it waits, or ends that session with an error. So the archive vacuums `catalog`, whose row the listing replaced, before it truncates.
A fixed wait would not do, since a replica that catches up replays an hour in moments. It costs one `VACUUM` of one row, once.

The test is `a_replicas_dump_that_begins_just_as_the_first_partition_moves_is_whole`, with a real replica. Without the fix its restore is refused.
