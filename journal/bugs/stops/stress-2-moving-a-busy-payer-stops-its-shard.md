# Moving a busy payer's bucket stops its whole shard (stress-2)

**Found by** an independent tester of stress, on `4eb78bfe`. A tester of the core saw a milder form with `admin place`.

**How it showed.** One merchant paid two million legs, and its shard was drained. With no fault at all, the shard finalized nothing for 51 to over
110 s. Repeated here with 1.25 million legs: nothing for 54 s, and the shard had no quorum when the run ended.

**Cause.** The block that applied the order read all of the shard's memory, and sent every settlement of the step. Governance sizes steps as if buckets
were alike, and cannot go below one. That block took longer than any timeout, and each new leader had to make it again.

**Fix,** behind rules 6. Governance gives a new order, `HandOverInBatches`. The old owner goes on serving the buckets, and walks through its memory
with a cursor, one bounded batch at the end of each block (`chain/departure.rs`). The block whose batch reaches its own last record hands over as before.

- Money is only ever in a served bucket or in a stream, so the audit and the export needed no change.
- Two batches may be unacknowledged. Receivers now acknowledge parcels at once, where they waited up to 750 ms for a credit to ride with.
- Once the cursor has passed the order, the buckets' payers are `Busy`. Otherwise one that pays faster than the link carries would never leave.
- Of several copies of a settlement only the last goes. Whether an earlier copy is still held depends on a validator's tip; whether a later one is does not.
- The size of a batch is in the order. So the simulator can make it 8, and play moves of many batches among its faults and liars (seeds from 200,000,000).

**Not chosen.** Taking the bucket away at once and sending its title later: credits would reach the new owner before the title and bounce, and the
bucket's riders would wait for the whole transfer. Copying each new settlement in its own block: that grows without bound while the receiver is stalled.

**A mistake on the way.** An archive's effects were taken before a block was closed, so the first version told archives of no hand-over at all. The new test of effects caught it.

**Result,** one run each, on 8 cores of a full machine, with the `measure` profile and before parcels were made smaller:

| Payers | Legs | Riders' fares | Longest wait, old and new shard | The merchant had moved after | Audit |
|---|---|---|---|---|---|
| one | 1.59 million | 211, all paid | 127 and 139 ms | 28 s | balanced |
| about 1,000 | 1.21 million | 22, all paid | 139 and 236 ms | 9 s | balanced |

**Cost.** A step may take several blocks, and a fare's admission looks at a list that is nearly always empty. Networks at rules 5 keep the bug until `admin upgrade`.
The balances and authorizations of one bucket still go in one block.

**Tests.** `chain/tests/chain/departures.rs`. Its `rules_5_still_send_all_in_the_block_of_the_order` pins the old behaviour, which replays need.

**Seen to fail** with the new order executed as the old one: `no_block_sends_more_than_a_batch_…` found all 30,000 in one block, and three more of those tests failed.
The tester's case was played again with two million legs. The longest gap between blocks was 2 s, on four busy cores, and all 19 riders' fares were paid.
