# A filled gap hides all filed credits of another shard's gap (porters-2)

**Found by** an independent tester of recoveries, on real processes, twice in two runs. **Fixed.** `fb95a772` has it too. It breaks D5.

**How it shows.** One outage leaves an archive with `--files` gaps in two shards, and a second source has only one of those. Five fares of different amounts, from the other, get no row in `debts.csv`.
A shop that had 13,500 opened with 10,000. From the first archive alone, or without `--files`, it kept them.

**Cause.** `sender_at`, in `credits_in_files`, passes over whatever landed during any gap that is filled, since its debit may be counted. But [the counted ones have been taken off](hangars-7-credits-of-a-gap-in-history-files.md) by then.

**Not tried.** To drop that condition. By reading, it also hides some credits that a base has counted, which would then be paid twice.

**Test.** The expected failure was `filed_credits::a_fare_in_a_gap_is_kept_though_another_shards_gap_of_that_time_is_filled`.

**Ending.** [Files keep each credit's place](../../decisions/credits-in-files.md), and `sender_at` is gone. The same test passes.
