# The log: its format, and the path of a write

No vote leaves before a sync (S7). At rush hour 343 logs on one disk each sync about 10 KB every 20 ms.

## The path of a write

`crates/store/examples/write_path.rs` plays that load with the real log: 343 logs, 17,150 syncs a second, direct
synchronous writes. The machine (32 cores, ext4 without a journal, mounted with `discard`) was busy with builds, so
every run is given. Times are p50 / p99 of one append, in ms.

| Where a batch lands | Runs |
|---|---|
| past the end of the file | 25 / 65 (held only 13,100 a second); 14 / 33; 1.0 / 3.4 |
| in zeros, written a step ahead by another thread | 1.8 / 8.6; 1.8 / 13; 2.4 / 13; 1.8 / 15 |
| in a recycled segment, first try | 3.5 / 34; 4.4 / 31 |
| in a recycled segment | 4.0 / 9.3; 1.8 / 3.8; 0.7 / 4.3 |

- Growing the file is at the edge of what this disk can do: fine in one run, and a queue in two. It stays as the
  fallback for when the next segment is late, so that a vote never waits for the other thread.
- Zeros double the bytes written, so they are used only until there is a segment to recycle. They go out 256 KiB at a
  time, in step with the log, and a new disk starts with 128 KiB. Whole segments would have made 343 validators write
  1.4 GB at start-up, and again together whenever their segments filled.
- **A wrong guess:** that recycling could only beat zeroing. The first try was clearly worse. It removed every segment
  that had gone unused from one prune to the next, and then made a new one. Keeping four of them was the whole fix:
  removing files is what stalls the other writers here.

Without contention the three hardly differ (p50 in ms, in the same order): 0.21, 0.20 and 0.16 for seven logs with
small batches; 0.80, 1.14 and 0.82 for one log at 50 MB/s. So until its first prune a lone fast shard pays for zeros
that it does not need.

## Snapshots beside the logs

Four writers saved 35 MB snapshots without a break beside the same load. Flat out, appends took 15 / 38 and 11 / 38.
Resting after each part for three times as long as its write took, they took 3.0 / 18 and 2.9 / 20, and a snapshot
took 0.8 s instead of 0.4. The node rests like that. The p99 is still well above the undisturbed 4 ms. The last step,
which removes the older file, took up to 52 ms and is the suspect; that is not confirmed.

## Telling damage from a torn write

R3 needs the two kept apart: a torn last batch must cost nothing, and a lost synced one must cost a rejoin.

- *One header for a batch, and a search for the next header after a bad one.* Rejected on paper. A block's bytes are
  partly a liar's choice and can land on a page boundary, where recycling leaves them for a later recovery to find.
- *A header and a checksum on every page.* Chosen. It costs 1% of the space, needs no secret, and a single intact page
  of a later batch proves that the earlier ones had been synced.

Recovery writes on after the last intact page, and the new batch takes the torn one's number. So damage is just a gap
in the numbers, and nothing is cut off or overwritten. Each batch claims the number from which the log is whole, and that
one field covers both pruning and "report damage until a later batch is synced". The prepared segment has the next
number, so a missing newest segment shows too.

Damage to the last batch alone, or a newest segment that is cut short, leaves no gap. Those are shown by the
[end mark](../bugs/disks/disks-10-the-end-of-the-log.md), which came later, and adds a sync to the figures above. A rollback of the whole folder is for R1, R5 and R6.

The tests cut the power at every write, sync and rename of a scripted life, with 16 outcomes for each. To see that they
can fail, eleven faults were planted in the store one at a time (six syncs left out, stale pages accepted, a torn batch
overwritten, and three slips in the rules above), and each was caught.

## R3 in detail

[The manual](../../docs/protocol.md) states the rule. These are its steps and constants, under rules 8.

- **R3 Empty, damaged or old disk.** Record that you are recovering, and take no part in agreement. Fetch blocks, or a
  snapshot, verified against certified roots. Ask the others for a `Rejoin` entry: signed, naming its epoch, with a nonce
  whose second half, its **token**, this process drew. It ends the epoch (S8), with the same committee. Take part again only in the
  epochs after a final `Rejoin` with that nonce: in those you cannot have signed anything. That holds only on the
  branch that has this `Rejoin`. So keep the token in the voting state once it has cleared you, and begin the nonces of later processes with it.
  After a snapshot or a restart, your log may be on another branch than your voting state. If the two began their epoch with different
  blocks, and your last `Rejoin` in that log lacks the token, you are recovering again.
  A seat may rejoin once in 2 s;
  that doubles with every 32 rejoins, up to an hour, and one is forgiven each hour. A change of keys forgives as many as three seats have. With 32 that are not forgiven, beyond those that three seats have, the
  validator is replaced (G4).
  A disk is new, rather than lost, only when it is made together with its key; a restored backup starts as recovering.
  A write batch counts as on disk (S7) only once another file, the **end mark**, vouches for it: with a copy that is synced together with
  it, or, if it is too large to copy, with the number of batches, synced after it.
  A log that lacks only the batch of the newest copy gets it back. Any other log that ends before its mark is damaged.
  So is one that lacks a batch before the last that was begun, whose number a third file keeps.
  A start first brings the mark up to the log: it counts the batches, and copies the last one again.
  Any part of a batch beyond the mark may be torn; that is not damage. Nor is a torn or missing mark. Nor is a damaged snapshot: state can be fetched again.
  Nor is harm that a whole batch follows: every batch ends with the whole voting state, and blocks can be fetched again.
  A page that cannot be read counts as harmed; but if it may belong to the newest batch, the validator refuses to start.
  A validator that has stopped voting (S2) in a view that does not change also asks for a `Rejoin`, to vote again.
  Liars can bring that about, so it asks only while fewer than 8 of its rejoins are unforgiven. Otherwise it waits for
  the next view, and costs its shard the fast path meanwhile.
