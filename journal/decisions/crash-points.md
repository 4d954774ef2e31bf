# A crash at every durable write

## The problem

The worst bug of the review needed a restart between two writes: after a peer's snapshot was saved, and before the view
that came with it was. The simulator cut the power at random moments, and 40,000 seeds had not shown it. Such a window is
a few milliseconds of a rare event. [The simulator's page](../../docs/testing.md#the-simulator) describes the
sweep that now tries every window.

## How a run gets to its crash

| Option | Verdict |
|---|---|
| Named crash points in the validator | Test code in production, and it covers only the places that someone thought of |
| Make the disk fail from the Nth change on | The store and the shell then handle an error. They remove the unfinished snapshot and close their links, which a power cut does not let them do |
| **The disk copies itself just before its Nth change** | Chosen. The simulator's step runs to its end, the process is stopped before it hears of that step, and the copy becomes its disk. The simulator itself needed only a call after each step |

## A crash point needs a checker that sees it

A validator that loses a synced write is exposed by the roll call, rejoins, and is given its blocks again. That is the
protocol working, and it hides the bug. So we added the invariant `restarts`, which holds a restarted validator to all that
it was told is saved. It watches every seed too.

Then we planted faults in the production code, one at a time, and played the sweep of one scenario against each:

| Planted fault | Scenario | Runs that failed |
|---|---|---|
| The log's write is not synced | move | 48 of 72 |
| A snapshot is not synced before it is renamed | snapshot | 193 of 333 |
| A snapshot's new name is not synced | snapshot | 26 of 287 |
| A new segment's name is not synced | snapshot | 6 of 304 |
| A recycled segment's name is not synced | snapshot | 61 of 299 |
| A restart does not follow the snapshot's view (the review's bug) | snapshot | 15 of 274 |
| Votes leave before an installed snapshot is saved | snapshot | 28 of 254 |
| A rescue's warrant is not written | rescue | 64 of 338 |
| A survivor testifies before its halt is synced | rescue | none of 350 |

In each of the first eight, the first failure was of `restarts`. The sweep cannot see the last, because the node does nothing
else while it waits for a sync. A story in `sim/tests/rescues.rs` lets it go on over a slow disk, and that story does fail.

## Wrong guesses

- The first sweep passed on the code that still had the review's bug. The validator that installed the snapshot took part
  again at once, and its next write took the view to disk before the snapshot got there. A second scenario now keeps its
  roll call unanswered until the snapshot is saved. That one failed in 5 of 34 runs. A sweep covers every write of one
  order of events, and not every order.
- The first `restarts` missed the votes before an installed snapshot. It now also asks for the block of the last ballot.
- The scenarios first gave a silent standby 1.5 s, as the seeds' brisk policy does. Under three of five other seeds, a power
  cut of all governance then got a healthy standby dismissed. One of its reports was acknowledged and lost with its block,
  and the next went into a connection that had died with the power. Our first answer was to give the standby 10 s in the
  scenarios. That was wrong: it loosened a failing test, and left the cause. Governance could not see an outage of its own
  that was shorter than `report_life_ms`. Now it counts a standby's silence afresh whenever its leader changes, which every
  restart of the leader brings about. The scenarios have 1.5 s again, and those seeds (`CRASH_SEED` 1, 2 and 4) pass.

## Cost

With a snapshot after every block or two, most of a run's time goes into listing 16,384 buckets for each snapshot. With
every role crashing in that form too, the sweep had 2,379 crash points and 5,663 runs. All passed, in 54 CPU-minutes. In
`make test` that form crashes whole shards only, which leaves 1,386 points, 3,176 runs and 27 CPU-minutes.

## The scenarios

[The manual](../../docs/testing.md#the-simulator) says how to run them.

A scenario is played once without a crash, to count the changes of each disk: every write, every sync, and every file that
is made, renamed or removed. It is then played again for each change, and the machine goes down just before it. If the disk
holds anything that is not synced, there are three such runs: that data is lost, it is torn, or only the process dies and
it is kept. The machine restarts after 5 or 400 ms. Riders pay throughout. Each run must keep every invariant, recover, and
finish its scenario.

| Scenario | Who crashes |
|---|---|
| a snapshot is installed, after a view change | the validator that installs it, the leader, a follower, the whole shard |
| a rejoin ends the epoch | the validator that rejoins, the leader, a follower, the whole shard |
| a replacement ends the epoch | the standby, the validator that leaves, the leader, a follower, governance's leader, either whole shard |
| a bucket moves | the leader, a follower and the whole shard, of the old owner, the new owner and governance |
| a rescue: of a shard at work, of one at its genesis, and of an added shard at its genesis | two survivors, a standby, governance's leader, either whole shard |

Each has hundreds of crash points, and prints its count. Most scenarios are played twice: with the log alone, and with a snapshot after
every block or two and no log kept behind it. In the second form only whole shards crash. `make test` plays all of it, in
about 50 CPU-minutes. [The journal](crash-points.md) lists the planted faults that it catches.

The runs of the table are all made twice: with reboots, which erase the bookmark, and without, so that no muster makes up for the disk.
Each run has one crash and no liar. A second crash during the restart, and crashes beside liars, are left to the seeds.
Erasing a retired key is the node's work, and is not played here.
