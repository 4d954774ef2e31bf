# A stream's backlog is in memory

**Problem.** X4: while a receiver is down, its payers are served as usual, and its credits wait. The sender must prove
any run of them later, against whatever header is then the newest.

**Options.**
- A file for each stream. It could grow much further, but it needs its own recovery, its own Merkle index, and I/O below
  the floor that the simulator runs. Not built.
- Memory, with a bound. The log and the snapshots already make it durable. Chosen.

An entry is 40 bytes and its share of the Merkle log 64. At rush hour a stream gets 26 entries a second, so the bound of
2^19 lasts five and a half hours and comes to about 55 MB; at rush hour a ten-minute stall comes to under 2 MB. (These
are sums, not measurements.) Past 2^20 entries in all, streams with 4,096 or more waiting are refused too. Shorter ones
never are, so stalled shards cannot stop payments to healthy ones.

The bound is a rule of blocks, and not only of admission: otherwise a lying leader could fill its followers' memory. It
depends on certified counts alone. Expired transfers and credits passing through are not refused.

Speculative blocks hold only each stream's frontier and counts. Entries join the backlog when their block is final, so
an abandoned block has nothing to take back, and no slice can show a debit that is not final. They are kept in shared
chunks of 256, so a snapshot copies pointers.

**A trap.** A block's signatures are verified as one batch, and the natural place for that is the end. But a forged slice
can credit enough to overflow a balance, which stops the process. So every signature is verified before any entry is
applied; `forged_slices_are_refused` sends such a slice.
