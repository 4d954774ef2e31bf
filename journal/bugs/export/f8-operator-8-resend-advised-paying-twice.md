# `pay --resend` advised paying twice (operator-8)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** it exited with 6, and said to go by the payer's balance. The payee had kept the credit, and got 2,400 for 1,200.
- **Cause:** it needed the archive to reach the cut in every shard, and its advice ignored kept credits.
- **Fix:** it needs only the shards that may have held the payer, up to the tail. It never advises a second payment while a like credit is kept.
- **Cost:** none.
- **Test:** `recovered_tails::a_fare_that_only_a_backup_had_is_found_and_refunded`.
