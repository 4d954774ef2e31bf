# No archive has kept up with rush hour (K50)

**Found by** [a benchmark](../../../docs/archive.md#how-many-rush-hour-needs). **Open.** Offered 60,000 fares a second, PostgreSQL took 45,000. Nothing is lost: answers say `behind`, and validators keep their logs.

No fix was tried, since any is work on speed. The fix of [K20](K20-a-lost-write.md) makes it worse.

**Test.** `the_default_database_is_written_as_fast_as_rush_hour_pays`, in `archive/capacity.rs`, is expected to fail. It times SQLite's one writer. PostgreSQL needs the benchmark.
Its first form wrote 10,000 fares in one transaction a shard, and once passed on an idle machine. With rush hour's small commits, a second's fares take over 4 s.

**Validators no longer wait for the database.** They wait for [the record](../../decisions/the-record.md), whose keeper caught up at 260,000 fares a second from 48 shards. An index that is behind now delays only answers.
