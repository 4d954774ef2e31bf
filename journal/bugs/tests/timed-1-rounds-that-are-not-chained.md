# With a silent follower, a full machine saves fewer syncs and packets than its test asked (timed-1)

**Found by** a review of the changes to tests. One test in `lab/src/sim/timed/loads.rs` had been loosened three times, and no commit's message said so.

| Commit | Workload, with one follower paused | Syncs a block | Packets | Longest wait, ms | No view change |
|---|---|---|---|---|---|
| `e9411332` | 3 shards on 1 core, 4,500 a second | < 7.5 | < 25 | < 250 | required |
| `59af0281` | the same | < 9 | < 35 | < 250 | required |
| `3d8f467d` | 1 shard, syncs of 40 ms, jitter of 12 | < 8.5 | < 45 | < 600 | required |
| `b59fa15b` | syncs of 30 ms, jitter of 20 | < 12 | < 85 | < 1,000 | no longer asked |

**How it shows.** All three workloads are back, each with its first bounds, and the last must again have no view change. The last passes.
The first takes about 11 syncs and 60 packets a block, and the second about 13 and 96. Their longest waits, 196 and 399 ms, are within bounds.

**A wrong guess.** The review thought that the dropped check hid a deposed leader. None of the three has a view change.

**Cause.** Not traced. The counts are near those of votes that go to all, and `59af0281` and `3d8f467d` each narrowed the case in which a leader chains its rounds.

**Fix.** None was tried: it costs only work.

**Tests.** `a_silent_follower_costs_a_full_machine_…` and `a_shard_whose_syncs_are_slower_…`. Each count is an expected failure of its own. The waits and view changes are ordinary assertions.

## The ending

The cause: locks rode with proposals only from 7.5 ms of queueing, and these workloads have less. With [one controller](../../decisions/one-controller.md) they do from 2.5 ms. The other packets were heartbeats and certificates between blocks that are far apart,
and requests to attest that found no block to ride with, since none was due at a set time. All four counts are ordinary assertions. The first workload's p99 rose from about 155 ms to about 195 by it.
