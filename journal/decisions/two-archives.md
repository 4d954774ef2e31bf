# No block goes until two separate archives hold it

**The problem.** A real network with default settings lost its history. `init --balances` listed no archive, so validators dropped their logs at
each snapshot. With one archive, its database was soon the only copy: the story `archive-with-empty-disk` was an expected failure. An independent
review found three more ways: two keys could sign for one database, `remove-archive` took the last archive like any other, and a validator
with an empty disk showed as ready before it had backfilled, which told the operator to go on to the next disk.

**The rule.** On a network whose keys are not derived, each archive short of two counts as one that has signed for nothing. Everything else
follows from what was there: nothing is pruned, new validators backfill, and a retired shard's validators stay. The price is disks that fill,
and then refused transfers. That can be mended with one command, and lost history cannot. So `status`, the log (at the start and at each
snapshot) and an alert say it from the first minute.

## Where the choice to do without is kept

| Option | Why, or why not |
|---|---|
| A field of the genesis or the policy | Changes a stored format, and the hash of every genesis that omits it |
| A setting in `node.toml` alone | 343 files and restarts at rush hour's size. A standby made later would not know, and `status` could not tell |
| **A reserved key in the directory's list of archives** | Chosen. It is signed like any command, reaches every validator, can be in a genesis, and governance's rules stay as they are |

The setting exists too, since a validator whose disk is full cannot hear of a command. The guard on `remove-archive` is in the command, and not in
governance, whose rules must replay old logs. Going round it loses nothing: the validators then keep every block.

## Telling one database from two

| Option | Why, or why not |
|---|---|
| A lock while an archive runs | Two keys that take turns both sign |
| The database names its key | Refuses the runbook's restore, which starts a copy of the other's database under its own key |
| **The database names its key for a place** | Chosen. The place is the inode and time of birth, or PostgreSQL's system identifier and database. A copy has another |

The claim is checked before every signature, so a name that comes to point at the other's server is caught too. A listed key takes over from one that is no longer
listed, or no key could ever be changed.

## Which archives `up` runs

The first idea was `archive.key`. But an existing network may use that key with PostgreSQL. A second archive with the same key, on SQLite, would
sign for blocks that the first lacks. So `up` runs only the keys in `archives/`, which no earlier network has.

## Ready

A new value of `standing` would have shown a shard with three backfilling validators as without a quorum, although they vote. So it is a
flag of its own. `ready`, `/ready`, `status --wait` and `roll` wait for it, and the shard's health does not.

## What failed

The first claim on PostgreSQL selected a 32-bit `1`, which the archive's rows cannot hold. The archive took that for a database that was away,
and never signed. Only the test against a real server showed it.

## What remains

- Two databases on one disk or server count as two. That is so for the two that `up` runs.
- One key that is run on two databases is not noticed.

## The review

An independent review found that readiness borrowed the standby's rule, which waits for every peer. On a network that has lost blocks, one dead seat
then made **all** the others not ready, restarted or not, from the end of their next pass. Readiness now needs only a pass with at most two silent peers: what
those alone may hold is on no disk that an operator is told to go on to. A standby still waits for all, since it takes a silent seat's place.
The test is `blocks_that_are_lost_do_not_keep_a_validator_from_being_ready_while_two_seats_are_silent`.

It kept the claim and the waiver as they are. Anyone can derive the waiver's secret, but no validator waits for that key, so its word counts for nothing.

It also checked the two expected failures that became tests. `archive-with-empty-disk` has the same assertion, load and times, on a real network.
`a_lone_archive_that_loses_its_database_can_fetch_its_history_again` asked for the first block only, and now asks for every payment. Both are as strict.
They pass because nothing is dropped; the loss of a database after blocks have gone is `an_archive_that_loses_its_database_is_restored_from_the_other`.

**Tests.** `two_archives.rs` and `up.rs` among the tests on processes, and `a_validator_that_votes_again_is_ready_only_once_it_has_backfilled`.

## Any two of three

Validators waited for every listed archive, so a third made a full disk more likely, and not less. Under rules 5 they go by the second-highest
signed height. It is each validator's own decision, and no replicated state; the rules only make the switch a step that operators take knowingly.

| How the third catches up | |
|---|---|
| Archives serve blocks to each other | They keep rows, and not the signatures that executing needs: 64 more bytes a fare for ever, and a new service |
| Validators keep a few more snapshots' worth for it | `retain_bytes` is that already |
| **The retained log, and after that a copy of another's database** | Chosen. It is the runbook for a lost database |

Reading the rule against the restart showed a new case. The third may be up to date and still have the oldest checkpoint, so after a crash it needed blocks
that the other two had released. It now takes a validator's snapshot, if that is of a block whose hash it has written itself. No gap is recorded.

One shard ran for ten minutes with one of three archives killed, with the tests' short log. All 132,400 fares were paid. A validator's folder grew to 4.8 MB in three minutes,
nearly all of it one snapshot, and then stayed between 4.7 and 4.9.

## N1 to N3 in detail

[The manual](../../docs/system.md) states the rule. These are its steps and constants, under rules 8.

- **N1** A validator is one process with its own sockets, folder and key. Peers and clients connect over TLS 1.3,
  authenticated by keys in the directory. Addresses may be host names, and one that is slow to look up delays no other.
  Secret keys are made on the host that uses them. A validator gives blocks and snapshots to access keys that may follow ([V4](../../docs/upgrades.md#roles)), to its
  shard's members and to the standbys that are assigned to it, and to no other peer. Governance's validators also let in up to eight
  retired keys at a time, for small frames and bulletins alone (G3). Its data folder is open only to its own user.
- **N2** 343 of them fit on one machine: few threads, connections to other shards only as needed, and small buffers. An
  idle shard makes one empty block a second, and its leader sends heartbeats. A link is closed and dialled anew once not a byte has come
  through eight seconds' heartbeats, slices, reports or requests: a proxy may acknowledge what it never passes on.
  A receiver in the middle of a frame sends a TLS key update every 3 s, so a slow link is kept. The kernel gives a link up after 4 s without an answer, or 30 s if it carries slices.

**Writing**

1. The block log is the write-ahead log: checksummed segments, and one sync for all that is ready and for its copy in the end mark (R3).
   The two share a flush on ext4 under Linux 6.1 or later. Elsewhere, and for a batch over 126 KiB, there are two in a row.
   Writes that share a flush also go to the disk at once, by io_uring. Where that is refused, as in many containers, they go in turn.
2. Balances live in memory, and are saved off the voting path, at 32 MB a second or less, in two kinds of file:
   - A **snapshot** is the whole state. One follows every `snapshot_every_bytes` (256 MiB) of log, and proportionally more for a state of over 12 million accounts,
     where an authorization counts as five. Only snapshots let the log go, are served to others, and are backed up.
   - **Changes** follow every 8 MiB of log, or a quarter of that setting. They hold the accounts and rows that changed, and the new part of M3's memory. They are written only
     once the log leads to them, so one that is lost or damaged costs a slower start and nothing else. They go with the next snapshot, or when the disk is low.

   A start loads the newest snapshot, applies the changes in place, and skims the rest of the log (L4), on up to eight more threads if the state is large. It checks each
   of the three against a certified root. If a root differs, it executes every block in full. On an empty disk, a shard that opened with a million accounts or more takes a peer's snapshot.

   A start reads only the last 8 MiB and thousand blocks before its state, unless the validator was backfilling. It reads the rest ten seconds later, at 60 MB a second. Until then it fetches none of those blocks,
   claims none to governance, and tells no archive that one is gone.

**Letting go**

3. Old segments go by a retention setting, and only up to a snapshot that any two of the directory's archives have signed for; under rules 4, all of them. The snapshot that a validator starts from counts too.
   That snapshot and the later ones stay, so an archive that has lost its state can still execute the blocks after it.
4. A real network needs two archives. While its directory lists fewer, no block goes, unless it also lists the operators' **waiver**, a reserved key that stands for no archive.
   Archives compare signed reports through governance's validators, and [sign only while they lie apart](../../docs/archive.md#archives-must-lie-apart).

**A disk that fills**

5. A leader whose disk is low steps down. A validator refuses new transfers before its disk fills, even if it is an archive that holds the log.
6. On a low disk, what may go is removed before the first write. If there is still no room, that write waits, and the validator serves its log and hears the archives meanwhile.

**Restoring copies**

7. A validator whose log lacks final blocks above the archives' height, because it took a snapshot or its disk was harmed, **backfills**. It fetches them from its peers, from the top down, checks
   each run against the hash in the blocks above, and keeps and serves them. Of each run it stores only the certificate and the blocks that it lacks, and it puts the run together again to serve it.
8. Below a lost block no hash leads on. There a run needs a certificate by the keys that sit, or a last block that a later committee names, or three peers who give that block.
9. Peers pass the archives' signatures on, so it fetches only from the snapshot that they have passed, and that snapshot with them.
   The blocks between that snapshot and the archives' height take at most half of the room on its disk, and those from one peer a fifth. If they do not fit, it does without that snapshot until they do.
10. A validator that is still backfilling votes, but is not ready. For that it does not wait for one or two silent peers.

**Leaving**

11. A validator keeps its seat until its successor has backfilled, but for one failed seat in half an hour, if three others hold the blocks (G3).
12. A drain is done only once the archives have the shard's last blocks, and the validators of a shard that retires wait for that too (G2).
