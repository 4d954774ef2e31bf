# Transfers are remembered through the history log

**Problem.** M3: a shard remembers each result for up to three minutes, proves it to a resend, and hands it on in
snapshots that cannot leave any out. At 1,250 fares a second that is 112,000 results with the default expiry, and
225,000 with the longest.

**Options.**
- A Merkle tree of results by id. Each fare would hash one path of some 14 levels on the way in and another on the way
  out, and hashing one such path for each account is already most of execution (`state-tree.md`). Not built.
- Keep the recent blocks' records with their headers. A record is already under its header, and that header is in the
  `history` of every later one. Remembering then costs no hashing. Chosen.

Of the blocks, the state certifies only `first_remembered`. They are forgotten oldest first, each once its latest expiry and
the grace have passed ([wrong-clocks.md](wrong-clocks.md) says by which clock). That depends on the chain alone, never on when a block became final. A snapshot sends blocks
newest first, so each header is proven by the one before. The price: one long expiry holds back the blocks after it,
and there is no proof that a transfer is absent.

**The index.** Payers choose ids, so they could grind them into one slot of a table keyed by prefix. It is a keyed hash
table whose chains run from newer records to older ones and end where the forgotten ones begin. Forgetting needs no
deletion, and so there are no tombstones to sweep in the middle of a block. It takes 16 bytes a slot. Its key is the one
random thing in the crate, and no result depends on it.

**Resends.** A proof built from scratch would hash a whole block, 16,000 hashes for the largest, for each resend.
Keeping the root of every 32 records (a byte a record) makes that about 300.

**Numbers.** Growth of a follower's resident memory after its opening, in `examples/rush_hour.rs`. It includes the
allocator's slack and the example's own samples.

| fares a block | expiry | growth |
|---|---|---|
| 25 | 30 s | 18 MB |
| 25 | 120 s | 39 to 41 MB |
| 5 | 30 s | 36 MB |
| 2 | 30 s | 54 MB |

**A wrong guess.** We budgeted for records (96 bytes each) and took headers to be small change. With small blocks they
are the larger part, so a leader's pacing under load decides memory as well as time. If that ever binds: a header's
`parent` and `history` can be worked out from the history log, and a record packs into about 72 bytes.
