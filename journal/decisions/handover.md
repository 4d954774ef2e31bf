# Handing buckets over

**Problem.** A bucket at rush hour is 73 KB of balances and 30 KB of remembered settlements, and anyone can grind keys into
one until it is larger than a block. It must change owners without a moment in which two shards serve it, and without a
pause that riders notice.

**Where half a bucket waits.** A staging area beside the ledger would need its own root, snapshot items and place in the
audit. Instead the parts go straight into the tree, under a bucket with no owners, which is not served. Snapshots and totals
needed no change; the one new rule is that a proof without owners is refused.

**How large a step is.** A fixed number of buckets was the first idea. But a bucket is a 16,384th of the network, so it
holds 1,800 accounts with 48 shards and 150 with four shards of the same size. Steps are sized in bytes, from the accounts
and load that the shard reports. A slow shard takes steps four times as large and six at once, since each costs it several
of its long rounds. In a one-off run in memory, with four shards of 625,000 accounts and three validators delayed by 200 ms,
the drain was ordered after 8.8 s and took 4.6 s; at 500 ms, 8.6 s and 6.0 s. A single step of 8 MB took 162 ms. That clock
counts messages and syncs, at a millisecond each, and no computing.

**The hint.** Moving a fare to wherever `Moved` points would let a lying leader send it away for ever. Waiting for the
directory would put governance on the fare's path. So the fare stays, is shown to the followers as any refused fare is, and
a copy follows the hint.

**Retiring.** The first idea was to certify, owner by owner, that the credits of each generation had landed. That is a
table for each bucket. Two rounds in which every shard confirms that what it has sent is acknowledged prove the same for all
buckets at once, provided that none moves meanwhile. The price: a stalled shard anywhere holds a retirement up. The same
rounds now follow every move, and only a bucket's own move sets it back: see [settling.md](settling.md).

**A trap.** A follower checks a block's signatures against the state before it, and a leader checks each entry against the
state so far. A slice from governance can introduce a shard whose own slice comes next in the same block: the leader would
take it and be called a liar. Slices from a peer that the block has just changed wait for the next block.

**Tests that could not fail.** With the visit to earlier owners (Q3) removed, its story still passed. The followers of the
new owner had not yet heard that the move was final, and sent the read back to the first owner, where it waited for the
credit by luck. And the story of a quarter of a shard passed with no memory handed over, since none of its 64 riders lived
in that quarter (six other stories failed). Both are mended.

## G2 in detail

[The manual](../../docs/governance.md) states the rule. These are its steps and constants, under rules 8.

Ownership is handed over, never assumed. A move goes in steps of about `step_bytes`: four buckets at rush hour.

1. Governance orders the old owner to hand a run of buckets over.
2. The old owner appends **parcels** of about 11 KB to its stream to the new owner. They go out, and are acknowledged, without waiting their turn (X3).
   - Only the step's first buckets go, as many as fit in twice `step_bytes`, and at least one. An account counts 40 bytes, an authorization 200, a row 128 and a fingerprint 20.
     The rest waits like any other step, so `cancel-moves` calls it off.
   - A bucket whose accounts and authorizations alone do not fit sends **copies** of them first, about `step_bytes` in a batch. Each block sends anew those that it changes.
     Copies are no money. In place of the balances, the last block sends a **claim** with their sum, and only that makes them accounts.
   - The rows of [idempotency keys](../../docs/system.md#idempotency-keys) go first, as many in a batch as settlements do. Those that are written meanwhile go beside the settlements.
   - The settlements that are within their grace (M3) go in **batches**, oldest first, one at the end of each block. A batch holds about `step_bytes`, and at most
     8,192 settlements. It reads at most 128 times as many records. At most two are unacknowledged, so credits never queue behind more.
     Small ones go on until about 1,024 rows or settlements are.
   - The old owner serves the buckets meanwhile. If batches remain when all from before the order has gone, their payers are refused as `Busy`, so that the move ends. They are not while the new owner is marked as stalled.
   - The block whose batch reaches its own last record stops serving the buckets. It sends their balances, that batch, and last the **title**. Mostly
     that is the block of the order. Later credits follow on the same stream.

3. The new owner serves the buckets from the block that applies the title. The title carries the sender's closed expiries
   (M3), and the new owner closes them too, so a forgotten transfer cannot run again whatever the two shards' clocks say.
   It also carries the sender's steady clock, which the new owner follows if its own is behind.
   Its leader has one block with parcels on its way at a time, and cuts slices so that they delay that block by about 40 ms at most.
   Each settlement is attested anew with its *original* position, so a resend gets the same result with a proof.
   Such a receipt's header, and so its time, is the new owner's.
4. The new owner confirms, and only then does the directory name it.

From step 2 the old owner answers `Moved`. It may be lying, so a fare stays where the directory puts it, and a copy follows
the hint; a read follows when three validators agree. Moving accounts are thus served without governance.

A shard takes in one step at a time, and none while it is stalled or unheard. Buckets go from the end of a run, and those
that have moved before go first, so that the placement stays in long runs.

**Adding** a shard charters seven standbys, in epoch 1. Its first stream entry is the directory; once it has confirmed
that, it gets an equal share. **Draining** is a standing order to move all that a shard holds. A drain is done, and the
shard may be switched off, once those buckets have settled and three of its validators report that the archives have signed
for its last blocks (N3). While it is off, the audit, `roll` and the archive's "not found" wait for it, and say so, as does every replacement, rescue or retirement (G3): start it again, or retire it. When it is switched on again, it asks governance whose keys sit (X5).
A shard **retires** in two steps. When it is empty and all its former buckets have settled, governance **closes** it: no ledger shard
takes anything more from it, and the retirement can no longer be called off. Its keys leave once every ledger shard that does not retire with it has shown
that it has heard (X5), or has halted for a rescue (G5), or the operators go on without it (G3). The directory then lists a **retirement notice**. It holds the version in
which the shard retired, and the Merkle root of the shard's blocks up to the last one that touched money. From it an archive
knows whether it has them all, and a client can tell the shard's true receipts from any that are signed with its keys later (M5).

**Settling.** After a move, credits may still be on their way to the old owner, so readers visit it (Q3). To end that,
governance orders rounds of **flushes**, for as long as any bucket has not settled. A shard confirms a flush once all that it
had sent is acknowledged. A bucket **settles** when two whole rounds have begun and ended since the directory named its
owner, and it has not been ordered to move again. After the first round, every credit that was routed to an earlier owner
has reached it. After the second, all that those owners sent on has landed. Other buckets may move all the while.

The end of a round is a change of the directory. It lists the height at which each shard last flushed (Q5), and tells the
owners of the settled buckets to forget their earlier owners.

A round waits for every shard that could carry a credit: one that holds a bucket, is being handed one, or is an earlier
owner of one that has not settled. Such a shard may have a final debit whose credit it has routed to the old owner, and
nobody else can know. A round waits for no other shard, so one that was emptied may be down, and can be retired while it
is, if the archives have its last blocks. If they do not, `retire` is refused, unless the operators give those blocks up. An empty shard that has missed a round is given no bucket until it has confirmed it.

For Q4's ten seconds after a move has settled, a liar's older header can still send a reader to the old owner. An old owner that is lost before then must be rescued.
A bucket that never rests for two rounds never settles, and its list of owners grows by two bytes a move. Meanwhile each header may list a dependency for each shard, of 10 bytes (Q5).
