# Saving what has changed

**The problem.** A restart had to be quick, so a whole snapshot came after each 64 MiB of log. With 3,500,000 cards that was 700 MB a minute, and [a shared disk stalled](national-stalls.md) under it (K52).
A start also read all the log that an archive lacked (K54), and did not count the log that it only retained (K55).

**Chosen: two kinds of file.** Whole snapshots stay as they were, but are rare and paced. Between them come files of changes, which only their own validator reads, and only at a start.

| Option | Why |
|---|---|
| Changes that count as snapshots, and let the log go | Not built. Archives, backfills, backups and exports would all have to take a series of files from a stranger, and nothing vouches for one until its last byte. A damaged one would lose the only way to the present |
| **Changes as a shortcut** | One is written only once the log leads to it. So no kill, power cut, torn page or full disk can lose anything by it, and no other program knows of it. The price is that the log stays until the next whole snapshot, and 1 GiB is retained anyway |
| Compare the tree with the last saved one | Keeping that one alive makes every block copy its pages. Each block notes its edits instead, at 45 bytes an account and about 130 with a card |
| Merge the edits into the snapshot's pieces, and hash once | Not built. Rehashing the changed pages costs little, since the records' digests are kept, and so the snapshot is still checked by itself |

The rows of rules 8 are compared, since their tree copies its path in any case. Of M3's memory a file has only the new blocks, and a start skips those that are forgotten by the end.

## Bytes

`node/examples/large_restart.rs` has 6,250,000 wallets with cards, and 2,500,000 debits by evenly drawn cards, which is the worst case. That is ten minutes at 4,167 a second.

| | Written | For each fare |
|---|---|---|
| A snapshot every minute, at 191 bytes an account (arithmetic) | 12 GB | 4,800 bytes |
| One snapshot of 806 MB, and 77 files of about 7.7 MB | 1.4 GB | 560 bytes |

A snapshot was also written in a burst, and now takes at least 32 ns a byte.

## A start

That disk, with 8 MiB of log after its last changes, loaded on eight cores of a Zen 5 whose disk was shared with builds. The profile was `measure`. The time to a vote, with catching up, was not measured.

| | Three runs, s | Peak memory |
|---|---|---|
| The first version | 5.1, 3.4, 3.9 | 1.97 GB |
| Edits stay in the pieces in which they were read, and a part is given its room at once | 3.6, 2.2, 2.2 | 1.76 GB |

The state itself is about 1.3 GB. The rest is the edits, which wait until all are read. Each first run was the slowest, perhaps by the host's cache.

**A wrong guess:** that the hashing would bind. SHA-256 was an eighth of the work. The thread that reads bound the first version: it copied each file's edits into one list for each bucket, and met the page faults of that growth.

## The log that is not read

A file of changes says whether its validator was backfilling. If not, a start leaves the log before it unread, and a survey reads that ten seconds later. Meanwhile those blocks are presumed for fetching, so none is fetched twice,
and are not presumed for claims, so governance lets no seat go on them. We did not store the holdings instead: only reading finds damage, and a backfill must mend it while peers still have the blocks.

## A card in memory

| | Bytes |
|---|---|
| Before: a row with the address, the digest, what is locked and a pointer; and the record | 88 + 192, and 48 a page |
| Now: the digest and an offset; and the packed record | 36 + about 86, and 24 a page |

Dropping the digest would save 32 more, but each fare would then hash all the cards of its page: 33 more blocks of SHA-256, beside 18.

## The state's share of a fare: not gained

A profile of 4 shards of 625,000 wallets at 1,250 fares a second each, with blocks 30 ms apart, on a Zen 5: the ledger's own functions took 4.0% of the validators' time, and all SHA-256 with its plans 5.8%, of which the tree is only a part.
So the trial's 10% is about all that there is, and it came from having no root at all.

| Option | On paper |
|---|---|
| A root every 300 ms, with reads waiting for it | about 2%. A payer's page and the seven levels above it are its own, so only the top levels are shared. Every read with a token would wait 150 ms more |
| One block of SHA-256 for a node, and not two | about 1%, for a change to every verifier |
| Cheaper copies of the lost hashes, and one pass for writing and planning | about 1% |

None was built. Noting the edits adds a little, which was not measured apart.

## What is left

- A validator that is too far behind for blocks still holds two states while it fetches a snapshot.
- One that was backfilling reads all its unarchived log at a start.
- After a failed write of changes, or a low disk, a start replays more of the log until the next snapshot.
