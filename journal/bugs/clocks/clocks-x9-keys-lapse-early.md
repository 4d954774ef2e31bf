# Clocks that are days ahead end idempotency keys early (clocks-x9)

**How it was found.** By reading the design of [the keys](../../decisions/idempotency-keys.md). A test then showed it.

**How it shows.** A payment has a key of 7 days. Its shard's clocks go 9 days ahead, stay there for over a quarter of an hour, and return. The same payment is then paid again.
It takes three wrong clocks of one shard.

**Cause.** Rows are swept by the steady clock (M3). A shard cannot tell such clocks from an outage of 9 days, so after its probation it believes them.

| Option | Why not |
|---|---|
| Count only the time in which blocks were made | every real outage would keep deposits locked for as long again, and the day would differ between the shards that a row moves through |
| Refuse what may have been swept, as for refunds | a fare has a date, and a key has none. Every new key would be refused until the true time had caught up |
| A longer probation for sweeping | it only raises the price, since wrong clocks can stay wrong |

**Open.** Put the clocks right at once. Refunds are not affected: a swept fare stays `too-old`.

**Test.** The expected failure `a_key_outlasts_clocks_that_are_days_ahead_…`, in the chain's `keys.rs`.
