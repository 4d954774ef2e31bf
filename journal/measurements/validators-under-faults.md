# Validators under faults, after the files of changes

A reader who wrote none of it tested [saved changes](../decisions/saving-changes.md), [crowded buckets](../decisions/crowded-buckets.md), the [ring](../decisions/cheap-blocks.md) and the [one controller](../decisions/one-controller.md) on real processes.
**No run gave a wrong answer.** Two faults were found by reading, shown by tests, and mended.

The profile was `measure`, on 32 cores that builds kept at a load of 100 to 500. So the waits mean nothing, and are left out. The first build was `e542b29d`, before the controller.

## The promises

| Promise | Checked by |
|---|---|
| The five guarantees: nothing final is lost, logs agree, money adds up, reads follow their tokens, and nothing runs twice | the lab's checker, in every run |
| Harm to changes, to a snapshot or to old log costs only time | harm |
| A validator whose disk may be old signs nothing until it is cleared | reboots in harm; flipped disks in a new shard |
| A validator fetches the unarchived blocks that it lacks, and until then is not ready | holes. **It did not hold** |
| A low disk drops its changes, refuses transfers before it fills, and goes on once an archive has its blocks | low disk |
| Only a snapshot lets the log go, and one follows each `snapshot_every_bytes` | a unit test. **It did not hold** on a disk that is behind |
| A crowded bucket's money counts once, and what has not left can be cancelled | crowded |
| A backup needs no changes, and an export from backups equals one from the validators | low disk |
| A network rolls from `054f3004` and back until `admin upgrade`, after which the old build refuses the disks | roll |

## The runs

In *harm*, the lab killed one, two or all seven validators of each of two shards every 6 s, or paused the leader. Some came back as after a reboot. While one was down, a script deleted, cut, flipped or swapped one of its changes, snapshots or
old segments, removed all of a kind, put back earlier copies, or copied in those of another validator or shard. Three seats of a shard kept their logs and snapshots. Snapshots came every 1.5 to 3 MB, and segments had 512 KiB.

| Run | Load | What happened | Receipts checked |
|---|---|---|---|
| Harm, seed 1 | cards, keys | 38 restarts voted again | 42,161 |
| Harm and crowded, seed 2 | cards, keys | 18 cards in a bucket and `step_bytes` 1,000; moves of 40 buckets were cancelled after 6 s, and 19 moved. A shard stood still for 50 s: three had rebooted, and the schedule kept another down, so their muster waited (R6) | 32,152 |
| The same, seed 3 | cards, keys | 12 cards in a bucket; 44 restarts, and 56 buckets moved. `audit` balanced during a move | 22,297 |
| Roll | plain | from `054f3004` to this build, a move and a backup, back, forward again, `admin upgrade`, and a kill of all. Three seats of each shard had io_uring refused by seccomp. The old build then refused a disk | 100,129 |
| Holes in a short log | keys | the archive was away, and 14 old segments were deleted on each disk in turn. No survey runs below a thousand blocks | 65,186 |
| Holes in a long log | keys | 6 segments on each disk in turn. A new archive then followed from height 0. **Each validator showed as ready after 4 to 8 s, before its survey had begun** | 30,265 |
| Low disk | keys | disks of 56 MB filled while the archive was away. All dropped their changes and refused. Two were then filled to the last byte, and all were killed. Fares went on about a minute after the archive started. Exports from backups and from the validators had the same balances, records and keys | 50,123 |
| A new shard | cards, keys | standbys founded it, took half of the buckets, and were all killed twice. They started from changes without any snapshot | 12,737 |

After the mends, and with the controller:

| Run | What happened | Receipts checked |
|---|---|---|
| Harm and crowded, seed 4 | 46 restarts, and 104 buckets moved | 22,672 |
| Holes in a long log | segments were deleted, cut or flipped. Each validator was ready after 13 to 18 s, and a new archive followed from height 0 | 30,265 |
| Roll | as before, but the load ended before the upgrade | 75,018 |
| Four restarts beside a running archive | each was ready after 12 to 14 s | 22,099 |

## What was mended

**A validator said that it was ready before it had read its old log.** The runbook says to wait for 7/7 before touching the next disk, and `roll` does so. The survey begins after ten seconds, so two or three validators had the same hole at once
while the shard showed 7/7. With a log that takes minutes to read, all seven could have lost blocks that no archive had. Now it shows as backfilling until it has read the blocks that the archives lack.
The price: a roll waits for each survey, which takes 10 s and, at its pace, 17 s for each GB. We guessed that an archive which keeps up would spare it that, and one run showed otherwise. The likely cause is that an archive signs late, and repeats its word only every 30 s. `long_logs.rs` now deletes old segments, waits for ready, kills the six peers and asks for the blocks. Before, it was refused.

**Changes could hold a snapshot up for ever.** They always went first, and queued without a bound. On a disk that writes them more slowly than they come, no snapshot would end, the log would fill the disk, and the queue the memory.
Now the two take turns, and at most 16 wait. A unit test in `chores.rs` failed before. Real processes did not show it here, even with changes after every block.

## The ring, by reading

- The sync follows the end of all three writes, so a batch, its copy and `last-begun` are as durable as before. Within an append disks-10 needs no order. `last-begun` names a batch only after all earlier ones were synced, and proves nothing if it is behind.
- A short write, or one that is told to try again, is finished by a plain write before the sync. If direct I/O refuses that rest, the log stops.
- Any other error stops the log, and only once all three have ended, so no buffer is freed under the kernel. If the wait itself fails, the process aborts.
- A write that outlives its process keeps its file's lock, and the next start waits for that.
- A filter that allows `io_uring_setup` and refuses `io_uring_enter` would abort the validator at its first append. Docker's refuses both.

## The tests that were changed

| Test | Verdict |
|---|---|
| `long_logs.rs`, `departures.rs`, the ledger's | as strict. `move_crowded` now measures every batch |
| `durability.rs` to `snapshots.rs` | early snapshots are gone. The successor bounds the log between changes, and the spread of snapshots |
| The kills at a rollover, without a ring | the same moments, since `last-begun` was never counted. No test kills a real process at a chosen write of the ring. The run that makes writes fail now fails only the ring's sync; a unit test has its failed write |
| The lab's timed tests and the stories | the same seeds and loads, and stricter bounds |
| The mark `BriskViewChange` | it is easier to reach, but still marks the shards that have the short timeout |
| `failure_detector.rs` | **weaker in two cases, by design.** After one stall of 86 ms a brisk shard bore 191 ms of silence, and now bears 374 for half a second. A new process keeps the long timeout for 2.4 s, and not 1. They were not restored. On the virtual clock, a leader that pauses 150 ms after such a stall costs a fare 353 ms at most, and cost 276 |

## Not run

Power cuts and real slow disks; a survey beside a jump to a peer's snapshot, on purpose; an export while a claim is in flight; buckets of thousands of accounts; liars; and any large state.
Nothing but the checker looked for a vote that contradicts an earlier one. The scripts started `ridgeline node` themselves, and not `up` or `roll`.
