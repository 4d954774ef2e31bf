# A shard was drained and retired before it was archived (runbooks-3, runbooks-7)

**How it showed.** With the archive down, `drain` and `retire` said that all was done. The hosts were given back, and the shard's history
was gone (runbooks-3). And a drained shard that was switched off stopped `audit`, `roll` and every "not found", with no word of what to do (runbooks-7).

**The cause.** Only each validator knew what the archives had signed for.

**The fix.** Health reports carry that height, and governance believes three. A drain is done only once it covers the last block that touched
money; the archive takes a checkpoint there. A shard that is down retires only then, or on `retire --lose-history`. A shard that runs
retires as before, since its validators wait for the archives, and `retire` now warns to leave them running.

`status`, `audit`, `roll` and the commands that read the archive still wait for a drained shard that is off, and `ShardStalled` still pages.
The commands now name the way out, `admin retire`, which after a finished drain needs none of its validators.

**Tests.** `governance/archives.rs` in `governance`, and on real processes
`a_shard_that_is_switched_off_retires_only_once_it_is_archived_and_the_commands_that_it_stops_say_so`.

**What it cost.** In a network with archives, a drain ends some 30 s later (`--sign-after`), and not while an archive is down. Its buckets move as fast
as before. A report has 8 bytes more, and there is one more command.
