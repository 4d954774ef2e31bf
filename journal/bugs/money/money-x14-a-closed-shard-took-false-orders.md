# A retired shard's keys gave orders to a closed shard (money-x14)

**How it showed.** In an independent review of [money-x10](money-x10-a-retired-shards-keys.md). Shards A and B are both closed. A is cut off, and runs on.
An archive lacks A's last blocks, so only B retires. Five of B's keys then order A to give a seat to a thief. A obeyed, and governance listed the thief's key.
With five seats, the thief could confirm anything to governance in A's name.

**Cause.** No retirement waited for a closed shard, since the ledger shards take nothing from one. But governance does, and a stream carries orders as well as credits.

**Fix** (X5, `governance/shards.rs`). A retirement waits for a closed shard too, unless that one retires in the same block. A block's retirements
come before its closings, so that no closing falls between two of them. That order was found by reading, and has no test.

Shards that do retire in one block could still give each other orders: [money-x21](money-x21-orders-from-a-ledger-shard.md).

**Test.** `a_closed_shard_that_cannot_retire_yet_takes_no_order_by_the_keys_of_another` in `client/tests/governed/standstills.rs`.

**Cost.** While a closed shard is out of touch and the archives lack its last blocks, no other retires. `--lose-history` and `admin go-on-without` end that wait.
