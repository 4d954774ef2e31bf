# The accounts are a persistent tree

It still is, but blocks no longer copy their paths: see [versions.md](versions.md).

**Problem.** A validator executes blocks before they are final and may have to undo them. Reads must see only the
final state, and snapshots must stay off the voting path. All of it has to fit in 100 bytes an account, and each fare
is executed seven times, on a machine whose caches 342 other processes keep flushing.

**Options.**
- One mutable tree with an undo log. It is the fastest, but a read must look back through the log, a rival branch means
  rewinding, and a snapshot must copy 25 MB or stop the world. Only its speed was measured (below).
- A map of pending changes over a final tree. Each block needs its root, so it needs the changed paths anyway. Not built.
- Path copying with `Arc`. A version is a pointer: undoing is dropping, and a snapshot is a clone. Chosen.

A leaf is a page of up to 16 accounts, which spreads a node's 120 bytes over about eleven of them. A node keeps its
children's hashes, so hashing a path reads nothing beside it. A path is copied once a block, changed in place from then
on, and hashed at the seal.

**Numbers**, on a Xeon with SHA extensions whose 32 cores were busy with other work (load 30 to 75), so they are on the
high side. `cargo run --release -p ridgeline-ledger --example churn`, with 625,000 accounts each replaced four times:

| | per transfer | resident per account |
|---|---|---|
| four old versions alive | 12.4 µs | 70 bytes |
| in place, no old version | 9.7 µs | 70 bytes |

A fresh tree takes 64 bytes an account, and loads in 0.16 to 0.3 s. So persistence costs about a quarter more time.

`cargo run --release -p ridgeline-chain --example rush_hour` times a follower's whole block, signatures apart: 25 fares,
and slices that bring as many credits. The variants ran side by side, twice; these are medians per fare.

| | caches flushed | caches as the last block left them |
|---|---|---|
| first version | 24.8, 25.3 µs | 16.6, 16.6 µs |
| a block's accounts fetched together, a level at a time (kept) | 21.9, 22.2 µs | 15.3, 15.3 µs |
| instead, inner nodes padded by hand for SHA-256's compression function | 22.6, 23.8 µs | 15.6, 15.7 µs |

Finalizing adds 3.5 µs flushed and 2.2 µs warm. Blocks of two fares cost 44 + 8 µs a fare flushed.

**A wrong guess.** We expected about 8 µs a fare, led by cache misses. In the profile SHA-256 is the largest part by
far, about twice the walking and copying of the tree. The padding by hand was dropped: 6% did not seem worth a second
spelling of the hash under every proof. Not tried: hashing two nodes at once, which needs `unsafe`.
