# Deleting history, and an index that begins anywhere

**Problem.** Nothing could be deleted, since every rebuild began at the genesis. At 200 million fares a day and 200,000 a second, five years would also take three weeks to rebuild.

**Choice.** A *base* is a snapshot of each shard and the segment that they go on from. An index moves its *horizon* to a base by one function, whether it is new or in use, and shows nothing from before it.
Deleting comes afterwards, and changes no answer. So the test holds an index that has deleted to one that was rebuilt, and both to one that has all.

| Option | Against |
|---|---|
| A gap before the snapshots, as an export does | a gap is for ever, so every open mandate would be `gap`, and the checks for lost rows would be off in all shards |
| A daily dump of the index's small tables, with the Parquet files, in the record | it would spare the rebuild of old days too. But the record would more than double, the dump needs a format of its own, and the subtrees alone are gigabytes a day |
| Snapshots that fit together, as for a recovery | all shards' states in memory once more, and up to two hours of blocks executed each day |

**Snapshots are of different moments,** so a bucket that moved meanwhile is in two of them, or in none. The horizon takes the highest generation that any knows, and an account's movements begin with that owner.
That makes what is shown a suffix. Open authorizations are copied from that owner's snapshot. If it had not got the bucket yet, they are `gap` until the next base.

## What stops a wipe

| Danger | Guard |
|---|---|
| `30d` for `3000d`, or `18m` for months | the least is 402 days, a day more than `past::start_of_keys` reads |
| `2y` for `20y` | no step takes over a week of history without a date from the operator |
| the archive's clock jumps | the slowest shard's steady clock must agree |
| all clocks jump | the same rule of a week |
| a snapshot under clocks that were behind | the timeline must have no movement before it that is dated after the horizon |
| a snapshot that is damaged | the index reads and verifies all of them before the base is declared |

A span that is too short from the first day, and over 402 days, cannot be told from one that is meant.

## What went wrong

- The scrub listed a snapshot, found it deleted, and paged. The test with S3 showed that. It now asks the base, and also names a snapshot of the base that is lost.
- A trial from the manual retired a shard that was drained before the horizon. The keeper looked for the block that the notice names, in a deleted segment, and waited for ever. It now treats that as it does a gap.
- In the same trial a base was declared and then not deleted, since the next step was refused first. Each step now ends before the next.
- The test with S3 first opened the store in its own process, which has no keys, so `object_store` asked the cloud's metadata address. Cargo's configuration now points that at loopback.
- It also waited to see segment 0 in the bucket, which lasts only until it is deleted. Twice it never did, on a machine with a full disk or a load of 130, though deleting went on. The cause was [in the fixture](../bugs/tests/tests-x9-an-answer-whose-connection-stayed-open.md).
  It now sees that segment before it turns deleting on, looks again when the archive has stopped, and fails on any answer but 200 or 404.

## Not done

- **A whole rebuild still executes all that is kept.** `--reindex --since` is back in hours, but does not adopt the older Parquet files, so those days are `gap`. That needs their checksums, owners and subtrees kept outside the index.
- Only the log says that a step waits for `--confirm-delete`. No metric does.
- Without its expiry, an id that is not found is `gap` for ever.
- The owners of buckets, the forwarded credits and the genesis's authorizations stay in the index until it is rebuilt.
- It was not tried at a nation's size, where each day copies every open authorization, and deletes a day's subtrees key by key.
