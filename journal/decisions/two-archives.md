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
