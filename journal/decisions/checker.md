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
