# Two archives that are not apart (K11)

**Found by** a review. **Fixed** under rules 6, as far as a process can see.

**How it showed.** Two processes with one key filled two databases, and both signed. With `--share`, each had half of the shards. Two keys with their databases on one server or disk counted as two copies. `status` said nothing.

**Cause.** Validators count keys. Nothing compared what lay behind them.

**Fix.** Each archive process signs a report once a second: a hash for its database, and one each for the machine, the server or disk, and the disk of its files. Governance's validators keep the latest in memory,
and give all of them to whoever asks. An archive signs only once it has heard a running archive that shares none of those, and stops signing when one does. Of two databases with one key, the later signs nothing, and its process ends after 30 s.

| Choice | Why |
|---|---|
| Archives judge, and not validators | The first plan put the database in the archive's word. That changes the log and the backfill, and each shard would see only one of two shares. Archives are trusted anyway |
| Governance's validators pass the reports on | All archives reach them, whatever their shares. Reports are signed, so a liar can only leave one out, and five must answer |
| A restored database is told from a second by time | The old one falls silent |
| The kernel's boot id names a machine | Containers share it, and cloned machines do not. A host name or `machine-id` is wrong both ways |
| A report that shows two apart must be recent; one that shows them together may be old | After a reboot, an old report would seem to be of another machine |
| The database remembers that it lay apart | Otherwise a restart while governance is down would fill the validators' disks |
| A machine or disk that holds all validators does not count | To keep the blocks there would save none. So `up` works as before |

**Cost.** One message of link version 6. Archives that share a server release no block until one moves, or the operators say `lose-history`. Signing pauses for 15 s after a move, a restore or a restart of PostgreSQL.
A new database signs only once governance and another archive have been up together with it.

**What no process can see.** Two volumes or virtual machines on one physical disk, and two remote servers on one host.

**Tests,** in `processes/two_archives.rs`: `one_key_on_two_databases_is_noticed`, and two that begin `two_databases_on_one_`.
Two keys on one database were refused already, and one folder of files is [books-6](books-6-a-shared-folder.md).
