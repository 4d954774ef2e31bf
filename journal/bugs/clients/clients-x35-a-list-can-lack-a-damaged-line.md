# Silent damage to an archive's database dropped a line from a list (clients-x35)

Fixed at the second attempt, by [checking when reading](#the-second-attempt-check-when-reading). The first made writing too slow.

**How it shows.** A bit flips in the database, or the disk loses a write. A history, a feed, a statement or a search by reference then lacks a line or shows a wrong one, and nothing says so.

An experiment put five fares between two shards into SQLite. It flipped the lowest bit of each byte in use in the page of each table below, one at a time (in `transfers`, the header and the last 400 bytes).
It also put each page back as it was before the last two fares. The table counts the answers that differed from the true one and were no error. All of it is from before the check that was kept.

| Damage to | Flips | History | Feed | Statement | By reference | A lost write silently changed |
|---|---|---|---|---|---|---|
| `movements` | 608 | 416 | 404 | 261 | 0 | history, feed and statement |
| `streams` | 60 | 40 | 40 | 40 | 0 | history, feed and statement |
| `transfers` | 418 | 167 | 167 | 195 | 154 | the search by reference |
| `transfers_by_reference` | 267 | 0 | 0 | 0 | 221 | the search by reference |

So it is not enough that a statement's lines must add up.

**Cause.** SQLite keeps no checksums, and nor does PostgreSQL 15 unless it is told to. The archive believes the rows that a search gives.

**The attempt.** A lost write leaves a page that is sound in itself, so only something on another page can show that the newest line is missing. The attempt had three rules.

1. `movements` and the index by reference were each written to a second table too. A reader put its question to both copies in one statement, and refused to answer if they differed.
2. A transfer had to hash to its id, and a new column held a checksum of its time and its settlement.
3. A credit's transfer had to name the credit's place in the stream. It could be missing only if the payer's shard had a gap.

The same experiment, with the two new tables harmed too, then gave no wrong answer in 2,228 flips and six lost writes.

**How it failed.**

- **Writing to PostgreSQL took 30% longer:** 3.1 s against 2.4 s for 30,000 fares, each with a reference. That is the mean of eight pairs of runs on a busy machine, which ranged from 10 to 58%.
  One archive [only just kept up with rush hour](../../../docs/sizing.md#archives) before that, and validators refuse transfers if an archive stays behind until their disks are full.
  A SQLite file grew by 33%, and its times varied too much to tell. Rush hour itself was not run.
- **The third rule called a sound database damaged.** In `a_false_forward_names_no_payer`, a thief's rows leave a credit without its transfer, though the rule finds no gap. A narrower rule may avoid that, but would save no writing.

**Not built.** A count of each account's rows would be smaller than a copy. But it is still one more scattered write for nearly every fare, and it would have to leave out the rows that a retirement hides later.
Checking that balances follow from one another misses the newest line, and does nothing for a search by reference. A checksum on each page needs a layer beneath SQLite, in C or in unsafe Rust.
A file system with checksums gives those, and so does PostgreSQL's `initdb --data-checksums`.

**What was kept.** Every transfer that is read must hash to its id, as one that was looked up by id already had to. So no list shows a transfer with a changed payer, payee, amount, reference or nonce.
A movement's own amount and balance are not covered. In the row for `transfers` above, the counts fell to 92, 92, 8 and 92. It costs one hash for each line that is read, which was not measured, and nothing in writing.

**What else is guarded.** "Never executed" rests on [ids that are kept twice](clients-x33-silent-damage-to-the-archive.md), and on [sealed rows](clients-x34-damage-to-the-archives-other-tables.md).
Damage to both copies of an id still denies a fare. Receipts are verified.
The table `committees` has no seal, so a look-up without an expiry could count the word of keys that have left. Damage to `forwards`, `owners` and `blocks` was not tried.

## The second attempt: check when reading

An independent review changed one row, and `history` showed +4,318 for a fare of 222. It deleted the newest, and the statement ended without it. Both exited with 0.

The first attempt looked for a second copy inside the database. But the ledger is redundant already: a movement repeats its transfer's amount,
and each balance repeats the one before. Only the two ends of that chain hang free, and both can be tied to something outside the database.

| Check (`query/checks.rs`) | Finds |
|---|---|
| A movement's amount, side and place are its transfer's. A credit's transfer names its place in the stream | a changed amount; a changed row of `streams` |
| A credit lacks its transfer only if some shard has a gap, or blocks in doubt | a lost row of `streams` or `transfers`. This is the third rule above, made narrower |
| Each balance follows from the last, unless a gap may lie between. A page reads one row on the other side of its cursor | a lost or changed row, also between two pages |
| The oldest follows from the opening balance, by a binary search in `openings/` | lost first rows, or all rows |
| The newest meets a balance that the validators prove, at a height no lower than the archive's | lost last rows, as after a lost write |
| A checksum on each page (`sql/sqlite/checksums.rs`; PostgreSQL's own) | a flipped bit in a time or an index, which no rule above sees |

**The newest row.** The archive's own checkpoint holds proven balances, but is up to ten minutes old, and the newest rows are the ones at risk.
A table of last balances is the scattered write that failed before. So the reader asks the validators. If the two balances are equal, that is all.
If not, it waits for the archive to show either a later movement that follows, or the proof's height without one, which is damage.
To refuse lists while the validators are down would make the archive useless just when it is wanted, so such an answer is marked `unchecked`.

**SQLite's checksums.** The bundled SQLite lacks the checksum extension, so this is a VFS of our own, and the archive's only unsafe code.
The first plan was to put the checksum on every page that is written. It was dropped on paper: SQLite sums a frame of the log before the VFS sees it, so a changed frame would be thrown away after a crash.
Pages therefore get theirs on the way to the main file. But any `sqlite3` that opens a crashed database moves the log there without our layer, and a look at an archive must not damage it.
So zero means "no checksum", and a page is cleared as it is read. The price is that pages in the log, and those moved by other programs, rest on the other checks alone.

**Cost.** Nothing more is written but four bytes a page: a file with 60,000 fares grew by 0.2%. In three pairs of runs of a test build on a very busy machine, writing those took
1.06, 1.20 and 1.33 s of CPU without checksums, and 0.93, 1.44 and 1.38 s with them. Reading their 120,000 movements took 1.72, 2.12 and 1.99 s, against 1.81, 2.38 and 2.33 s.
The other checks ran in both, and were not timed by themselves. A first page of history through a gateway took 2 to 19 ms with its proof, for an idle account.
A busy account's waits for the archive's next write, which comes four times a second.

**A wrong guess.** We expected no sound test to notice the new checks. Two did: a thief's row that is joined to a true credit of another amount is now refused as damage, before the archive has heard of the retirement.

**What stays.** A lost write to the index by reference can hide a transfer from that search. Lost rows whose amounts cancel out are not noticed.

**Tests.** `checked_lists.rs` and `checksums.rs` in `crates/archive/tests/archive/`, and `crates/cli/tests/processes/archive_damage.rs` with real validators.

## The review

An independent review found one way to call a sound archive damaged: a gap that is recorded during a question, whose rows then seem not to add up. That is now `behind`.
It read the checks against moves and found none there.

**What the proof costs.** Through a gateway, 30 questions each, on one shard with a merchant who is paid all the time. The machine was very busy, and the new builds are test builds.

| ms, median (most) | Before the checks | Asking again every 200 ms | After a quarter of the wait so far, 20 ms at least |
|---|---|---|---|
| history, idle account | 1 (22) | 2 (22) | 3 (23) |
| history, busy account | 3 (14) | 218 (429) | 124 (240) |
| statement, busy account | 7 (16) | 222 (437) | 97 (271) |

What is left is the wait for the archive's next write. Without it, a lost last row cannot be told from one that is on its way.

**The VFS stays.** SQLite's own `cksumvfs.c` is not in the amalgamation, and the review found no crate that ships it: it would be a copy of C to keep, with unsafe code to call it. The crates
for a VFS are for writing a whole one. Copies by `sqlite3`'s `.backup`, `.restore`, `.dump` and `VACUUM INTO` all read as sound. After its `ANALYZE` or `CREATE INDEX`
the error said only to restore a backup. It now points to the cure that needs none, which has a test.

**The changed tests.** `checked_lists.rs` deletes the newest row as the expected failure did, with twelve more harms, and accepts only `Damaged`, so it is stricter.
`a_false_forward_names_no_payer` is as strict. `the_false_transfers_of_a_retired_shard_are_not_shown` had lost its thief with false amounts, and now plays both.

**Two tests of salvage hung, each once.** `progress()` failed as behind if a gap was recorded while it ran, although it reads in one statement; the archive's `/ready` could fail so too.
The test's panic then dropped `follow` without telling its threads to stop, and the runtime waited for them for ever. One of 72 plain runs hung. With the moment widened
to 100 ms, four of six hung. Both halves are mended, each with a test.
