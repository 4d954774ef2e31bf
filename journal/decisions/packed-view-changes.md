# What a full machine waits for: the scheduler, syncs, and a second view change

**The problem.** [Rush hour on one machine](packed.md) missed every target. Cores were idle while validators queued, logs in memory were far quicker, and a lost leader cost five times what it does with room.

**Method.** As there: 48 shards on 32 virtual EPYC cores, with knobs that change every 3 s. **A trial's figure is of 2 s, and its run was not checked.** Waits are in ms. The code is in
`lab: try short slices, free cores and cached copies during a packed run` and `lab: trace a packed view change, and try shorter timeouts`.

## Where a lost leader's time goes

Every leader was lost at 0. Each cell has the median and the 97th percentile over the validators or shards, from one run.

| | Killed | Cut off | Cut off, with blocks 59 ms apart |
|---|---|---|---|
| a follower suspects | 65; 717 | 148; 651 | 309; 354 |
| it leaves the view | 77; 741 | 165; 399 | 322; 371 |
| `NewView` | 101; 758 | 183; 420 | 338; 395 |
| five `Open`s | 163; 807 | 257; 528 | 469; 717 |
| the first final block | 232; 578 | 322; 561 | 545; 864 |
| longest wait | 725 | 807 | 1,335 |

The middle column had the second rule below, and a margin of at most 60 ms.

- **Some shards changed view twice.** In the second of a kill, 10 to 33 followers found the *new* leader silent. Rounds then take 190 to 310 at p99, since all shards work off their backlog at once.
- **Blocks over 50 ms apart passed for a quiet shard's,** whose timeout was 311 where a busy one's was 156 to 188.

## The rules

1. For 1.5 s, a new leader of a loaded shard that is not brisk gets two more allowances, up to 400 ms. It must first make a block final, so a successor that is down gains nothing. **The price:** one that fails just after that is found so much later.
2. From 10 blocks a second, silence is borne for the leader's heartbeat interval and the allowance. No more heartbeats are sent. By itself, the median follower left at 241 for 322.
3. In a brisk shard, the margin is at most the worst delay and 90 ms. After a sync of 86 ms, silence is borne for 191 and not 359. That is computed; the runs that showed the problem came only on a disturbed host.

**The first rule follows from the trace, and its gain has not been measured by itself.** No packed run of the three together was made before they went in.

## What failed

Healthy. The unchanged phases of the first run had a p99 of 136 and 140, of the second 124 and 125, and of the third 123.

| Tried | Run | p99 | |
|---|---|---|---|
| The end mark's copy through the page cache, written while the log is | 1; 2 | 136; 138 | A sync still queued for 3.7 to 3.9 ms |
| The same, and no write of the inode (unsound; a bound) | 1 | 144 | 3.8 |
| A scheduler's slice of 0.1 ms during the sync | 1 | 142 | The sync queued for 1.3, but checking a block took 3.9 for 2.4 |
| That slice for all but the making and checking of blocks | 1; 2 | 140; 125 | 0.6, and 5.2 to 5.7 |
| Nice −15, or real time, in its place; the idle policy for blocks | 1, 1; 2 | 159, 189; 142 | They need privileges, too |
| Before a block, move to a core on which no other validator has one, by a table in shared memory | 1; 2; 3 | 121; 121; 112 | 136 for 134 with a follower silent, and no gain with leaders lost |
| That with short slices | 1; 2 | 126; 109 to 119 | About two more cores |
| Blocks fixed at 35 or 42 ms; at 35 or 25 with free cores | 3 | 140, 146; 121, 151 | The pacer's 47 to 59 is better |
| One or two early blocks in a new view, for four; an `Open` that waits for no early block | | | Within the spread |

- **A wrong guess: that a sync's sleeps each cost a queue.** Taking two of four away changed nothing. We now think that a validator which has just run for 2 ms waits at its first sleep until its neighbours have had as much, and hardly at later ones.
  Logs in memory were quick because they never sleep.
- **Priorities only move the wait.** Blocks are about half of the validators' time, and the rest is too much to go first for free.
- **Why cores are idle.** The work takes 26 cores, so 6 must be. 65 waiting validators are about what 32 separate queues would hold, and far more than one queue would. The likely cause is that Linux stops looking for an idle core
  on a wake-up once the cores are about 85% busy. We changed no setting of the kernel to prove it.
- **Free cores gained 3 to 12%, healthy only.** That is too little for unsafe code and memory shared between validators, which would serve no fleet.

Not tried: io_uring, whose syncs go to a thread that queues like ours.
