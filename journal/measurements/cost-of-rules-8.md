# What rules 8 cost a plain fare

Nothing that can be measured. `68d6fbe2`, which has keys and refunds, ran in turn with `86fa36b7`, which is `054f3004` with a newer lab. Both were release builds, on a quiet EPYC of 32 cores without IFMA, on 2027-01-10.

    ridgeline-lab run --shards 8 --wallets 5000000 --seconds 12 --rtt-ms 20 --set shortest_block_interval_ms=30 --set longest_block_interval_ms=30

| Each of three runs | Before | With rules 8 |
|---|---|---|
| Validators' CPU a fare, µs | 367, 373, 353 | 376, 354, 366 |
| Bytes written a fare | 5,879, 5,884, 5,870 | 5,879, 5,868, 5,863 |
| Median wait, ms | 50.9, 50.9, 50.8 | 50.9, 50.6, 51.1 |
| p99 | 66.3, 66.4, 66.3 | 66.4, 66.0, 67.4 |
| Longest | 84, 71, 79 | 72, 79, 115 |

Every run passed the checker, with every fare answered and no steal. No account had a key, so this does not show a fare beside many rows. [The design's entry](../decisions/idempotency-keys.md) measures those.
