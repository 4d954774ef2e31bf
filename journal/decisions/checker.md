# A checker that shares nothing with the ledger

**The problem.** A run under faults is worth only what its check can find. Running the blocks through `chain` again
would repeat any bug of ours faithfully, and a check of totals alone passes a credit that went to the wrong merchant.
And a rush hour has millions of requests, all recorded by the threads whose waits we are measuring.

## Choices

**Replay by hand, and rebuild each block's records.** The replay is a table of balances and one loop. It works out
every settlement and compares their Merkle root with the header's. That checks the results which no client received,
and it means that receipts' Merkle paths need not be recorded.

**Replay shards apart, and match the streams afterwards.** One replay in causal order would be sequential, and would
stall at the very credit without a debit that it should report. Instead each shard believes the slices in its own
blocks, and then each stream's two ends are compared, position by position.

**A read is a height.** Once a read's balance is known to be the replay's at its header, "it includes that transfer"
means only "its height is at least the one at which the transfer took effect on that shard". We demand that for every
account of the shard, not just the transfer's two: among 30,000,000 wallets, few reads would be tested otherwise.

**Order by a counter, not a clock.** A read asked in the microsecond of a receipt is the interesting case, and a
simulated clock makes it the usual one.

**A hole is not a violation.** A copy of a log that stops early looks just like a lost transfer. The validators' own
hashes tell them apart: if an honest one has come that far, the copy is short and the run void; if none has, the block is
lost. Frames have checksums for the same reason.

**Keep only ids.** A transfer's id is the hash of all of it, and the log has the rest. A request takes about 175 bytes,
and anchors are stored once a block: 622 MB and 103 MB for a minute of rush hour. Most of the record is the blocks.

## What we got wrong

The first version held a read only to earlier reads *of the same shard*. The client's token promises more: whoever has
seen a credit in a balance must later see its debit, on the other shard. We noticed by reading the token's code, not
through a test. Now one test has clients read at random without waiting, and demands that the checker object to exactly
the reads that the real token would refuse, so neither can drift from the other.

## Where the time goes

For a minute of rush hour (3,672,000 requests, 30,000,000 wallets), by stopping the check after each stage. One run
each, on 32 shared cores:

| Up to | Time | CPU |
|---|---|---|
| the logs: hashes, certificates and every transfer's signature | 6 s | 137 s |
| and deriving the opening balances | 22 s | 483 s |
| and the replay, with all five promises | 28 s | 517 s |

So two thirds of the CPU goes to the keys of wallets, most of which never pay. Reading the network's opening files would
save that, but the record would no longer stand alone, and the genesis would be checked against itself. We kept it: the
cost does not grow with the run, and five minutes of rush hour take 69 s. Ten minutes have not been measured.

## The checker in detail

[The manual](../../docs/testing.md#the-checker) says how to read a verdict. This is what stands behind one.

### What it trusts

Only the record, and the `protocol` crate's types, hashes, Merkle logs and signature verifier. It uses nothing of
`ledger`, `chain` or `client`. It derives the opening balances for itself (with `merge --openings`, a sample of them), counts each certificate's signers and kind
for itself, and replays every final block on a plain table of balances and authorizations. It has [their rules](../../docs/payments.md) in code of its own, `authorizations.rs`, and those of [keys and refunds](../../docs/system.md#idempotency-keys) in `keys/`.

### The record

`DIR/record/` has `setup.json` (the genesis, and the recipe for its balances) and a `part-N` for each process that drove
load. A part's files are Borsh rows in checksummed frames; `crates/lab/src/record/rows.rs` defines them.

| File | Holds |
|---|---|
| `requests-0` … `-63` | each pay, resend and read: its client, the order and time in which it was asked and answered, what was sent and what came back |
| `anchors` | the headers and certificates that clients accepted, shared by all the receipts that came under one |
| `log-gov`, `log-0` … | one copy of each shard's final blocks, with certificates |
| `testimony` | each validator's own final hashes, which validators were told to lie, new committees, and governance's warrants for those of new and rescued shards; a hash of the authorizations that came with each balance |
| `audit` | the closing balances, each under a final header |
| `seal.json` | written last: every file's length, and how many requests were made |

### What it checks

Each promise has a file in `crates/lab/src/check/`. Whatever concerns one block alone is found on the way, in `logs.rs`
and `replay.rs`, and reported under its promise.

**1. Finality** (`finality.rs`). Every receipt's certificate has 7 votes or 5 commits, by distinct members of the
committee of its epoch, with good signatures, for that block or one whose history holds it. The final log has the
transfer at the receipt's position, and the replay gives the receipt's outcome, balance and credit, for every leg of a debit. The logs' own
certificates pass the same test.

**2. Agreement** (`agreement.rs`). Each log is one hash chain from the genesis, through its epochs, with bodies that match
their headers and times that follow L6. Every hash that an honest validator gave is the log's. So is every final
header that a client or the audit accepted, or under which another shard took credits: this finds a fork whose other
side only a client saw. A new shard's first committee, and a rescue's, count only if governance's final log has their
charter, and a rescue's only from the block that the charter names.

**3. Money** (`money.rs`). Every transfer and operation is signed and runs on its account's shard, an operation only under rules that know it. Every block certifies
exactly the results that the replay gives, with the reason for each denial, and a balance only for those who may see it. In each stream, what the receiver applied is what the sender debited: all of
it, once, in order, for the same payee and amount, on the word of a final header no older than the debit. Every closing
balance is the replay's, as are its authorizations, and together they make the supply.

A bucket leaves a shard only on an order that is proven against governance's final header (`handovers.rs`). Its parcels, as
the receiver's log shows them, hold exactly the sender's replay: every account once with its balance and authorizations, every row of a key or a refund, every result whose
expiry the title does not close, and the right title. A credit that comes after its bucket has left is sent on, and is held to
the same rules in that stream. A receipt may come from a new owner only under the block that received its result.

**4. Reads** (`reads.rs`). Every read has a final header, and shows the replay's balance and authorizations at that header. The header is
high enough to include all that its client had seen before it asked: its receipts, their credits on other shards, and
both halves of every transfer behind a balance that it had read (Q2). A read may go unanswered.
For a bucket that has moved, it is also no earlier in the bucket's own history, through all its owners, than those debits,
the places where those credits finally landed, and the client's earlier reads of it (`reads_across_moves.rs`, Q3).
It does not follow a transfer that was seen only in a balance through every kind of move (Q5); the simulator does.

**5. One outcome** (`outcomes.rs`). No transfer runs twice, or outside the time in which it is remembered, or without a
client having sent it, but for the declined transfers of a `junk` liar's own accounts. All receipts for one transfer say the same. A transfer that was called `invalid` is, and no
invalid one runs. A pay that is still unknown after its closing resend is a violation, unless its grace had passed when
that resend gave up (M3). The final log then settles it.

Across all shards, a key has one success while it is kept, each repeat names that success, and a fare's refunds stay within it (`once.rs`). That check knows nothing of rows or moves.

**A run is void** if a part is missing, unsealed or damaged; requests are missing; the recipe does not give the genesis's
totals; a log is empty, has a gap, or stops short of the audit; a committee is unknown; fewer than three honest
validators of a shard gave hashes; an account was not audited after its last change or move; or an unknown pay had no closing
resend.

### That it can fail

`cargo test -p ridgeline-lab check::` makes true records from real chains, and sees them pass. It then plants one wrong
at a time, and demands a violation of the right promise: a lost transfer, a double credit, a credit without a debit, a
stale read, a fork, two outcomes, a short certificate, an account lost in a move, a doubled parcel, a closed card that pays, a second capture, a key that pays again, a row lost in a move, a read that hides a hold, and some sixty more. Where validators could cover a wrong up, the
test does it for them, with every hash and certificate redone.

### Speed

On a made-up rush hour (48 shards, 30,000,000 wallets, 60,000 fares a second), on 32 cores that other work was using
too. One run each; `crates/lab/examples/large_record.rs` writes these records.

| Load | Requests | Record | Time | CPU | Peak memory |
|---|---|---|---|---|---|
| 60 s | 3,672,000 | 2.5 GB | 28 s | 517 s | 3.3 GB |
| 300 s | 18,360,000 | 13 GB | 69 s | 1,099 s | 8.4 GB |

About 16 s of each goes to deriving the wallets' keys.
