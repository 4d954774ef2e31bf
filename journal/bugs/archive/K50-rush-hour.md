# No archive has kept up with rush hour (K50)

**Found by** [a benchmark](../../../docs/sizing.md#archives). **Fixed.** Offered 60,000 fares a second, PostgreSQL took 45,000. Nothing is lost: answers say `behind`, and validators keep their logs.

No fix was tried, since any is work on speed. The fix of [K20](K20-a-lost-write.md) makes it worse.

**Test.** `the_default_database_is_written_as_fast_as_rush_hour_pays`, in `archive/capacity.rs`, is expected to fail. It times SQLite's one writer. PostgreSQL needs the benchmark.
Its first form wrote 10,000 fares in one transaction a shard, and once passed on an idle machine. With rush hour's small commits, a second's fares take over 4 s.

**Validators no longer wait for the database.** They wait for [the record](../../decisions/the-record.md), whose keeper caught up at 260,000 fares a second from 48 shards. An index that is behind now delays only answers.

**With the [new index](../../decisions/index-engine.md) it was still open.** That test went with SQLite, and `benchmarks/history.py` shows it now. Offered 100,000 a second on eight idle cores, each sixth of 22 million fares went at
99,500, 99,300, 61,000, 39,000, 86,000 and 41,000 a second. The run gave up two minutes behind, with half of the cores idle. It wrote 60 GB for an index of 13.

The likely cause is levelled compaction: a merge has one thread, each level rewrites the next, and writers wait at 24 runs. A limit of the disk was not ruled out. The engines' trial ended at ten million fares, too soon to show this.

**The ending.** It was the levels: the same engine with tiers took 125,000 a second. [An engine of our own](../../decisions/index-engine.md#tiers-and-an-engine-of-our-own) followed 100,000 for the whole ten minutes,
and takes 159,000 to 178,000 where PostgreSQL takes 50,000.
