# A store that hung stopped history (f8-history-4)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** With the S3 server stopped, the index stood still for 95 s of 100, while the record kept up.

**Cause.** A shard's indexing thread listed the store once an hour, to see whether the day's snapshot was there.

**Fix.** Another thread asks, and the shard takes its snapshot once the answer is there. To hand that thread a clone of the chain, as was first done, would make every later block remember the way back to it.

**Test.** `stores::history_stays_up_to_date_while_the_store_hangs`.

**Cost.** No daily snapshot is taken while the store is away, as before.
