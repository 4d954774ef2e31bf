# Block time can come back

**Problem.** An independent review put three clocks of a shard a year ahead for two seconds. Their three votes carried one
block into the next view, where nobody judges a block by the clock. Block time could not go back, so the shard refused
every fare as long expired, for a year. `status` said that it was well. We reproduced it at the first jump.

Block time could not go back because replay protection rested on it: a shard forgot a transfer once block time had passed
its grace, and only that time kept it from running again.

**The difficulty.** Seven clocks that jump a month ahead look exactly like a month's outage. In the second case the shard
must serve at once. So no rule for voters can keep a wrong time out, and the state has to survive one.

**Options.** Only the last was built. The others failed on paper.
- *Cap the step from a parent's time*, as the review suggested. With five wrong clocks, 100 blocks a second and a cap of
  2 s, block time gains 200 s a second, and still never returns. The same cap makes a month's outage take 3.6 hours more.
- *Let time go back, and refuse everything up to the latest forgotten expiry.* One transfer that is dated a year ahead runs
  during the jump and is later forgotten. Then the shard is frozen for a year again.
- *The same with several ranges, and a minimum age for forgetting.* The present stays open. But a liar who fills two
  seconds of wrong clocks with expiries closes three minutes, and those are an outage when the true time reaches them.
- *Ranges, a steady clock, and renewal.* Chosen. [system.md](../../docs/system.md#money) has the rule.

**Three parts, each with one job.** The closed ranges give safety, and their proof names no clock. The steady clock delays
forgetting after a jump, so that nothing of the future is closed. Renewal lets a settlement from the future stay without
holding back the blocks behind it, since the memory is a run of consecutive blocks. A renewed settlement is one more record
of a later block, as an inherited one is after a move, so proofs, snapshots and the index needed no change. Neither did the
header. A fare pays for two looks at the ranges: one when it is admitted, and one when it is forgotten.

**Why 15 minutes.** Whatever the probation is, a shard that really was down remembers that much traffic afterwards, and
clocks that are wrong for longer can close a stretch of the future. At rush hour 15 minutes are 1.1 million results, about
180 MB by the figures in [memory-of-transfers.md](memory-of-transfers.md). That is an estimate, not a measurement. The alert
`ShardHasWrongTime` fires within about a minute, which leaves an operator the rest.

**Why a step may be 20 s.** The limit was 5 s at first. But voters accept times that span 10 s, so a lying leader could move
block time in leaps of 10 s, and stop the steady clock although every clock was right. With 20 s it would have to make no
block for 10 s, and its followers depose it before that. The price: clocks that jump by up to 20 s are followed at once.
That is well within the 60 s of grace, so it closes no live expiry.

**Why the first block is no exception.** At first it started the steady clock, since a shard may begin long after the genesis.
But nothing vouches for that block's time, so clocks that were ahead from the start closed live expiries. Starting the clock
again at an earlier block mended some cases and added two limits. Now the clock starts at the genesis, and a late first block
is a jump. The price: such a shard forgets no transfer for 15 minutes. An added shard is spared that, since a title carries the
sender's steady clock. Its warrant's time would not do: any later header of governance can prove the same charter, so its
validators need not agree on that time.

**Why a setback is more than 10 s.** If any step back were allowed, a lying leader could move block time to and fro within
the voters' tolerance. Each step forward would count as time passed, for the steady clock and for governance's timers.

**What else used block time.**

| Where | Under a time that jumps and returns | Now |
|---|---|---|
| A moved bucket's title | waited for the sender's time: a year | carries the closed ranges, and waits for nothing |
| A seat's next rejoin; governance's timers | waited for a date in the future | such a date counts as long ago |
| Health reports | one from the future kept all later ones out | they are dropped at a setback, and expire as commands do |
| A header's age (Q4), the audit, a standby's "caught up" | a header from the future stayed fresh | it is refused |
| The archive's feed and statements | were ordered by time, so a cursor from the future skipped a year | ordered by position in the ledger |
| The archive's "never executed" and "the day is over" | believed any block's time | need a closed expiry, and the steady clock |

The log's retention counts bytes and heights, and did not change.

**Measured.**
- Real processes, three clocks a year ahead for 2 s, again and again, on a busy machine. At first a fare was paid from 0.3 s
  to over 3 s after the clocks were right. The leader's last block could get no more votes, and its followers' timeout had
  doubled with each failed view. Now such a leader steps down, and twelve jumps gave 0.13 to 0.19 s, polling every 0.1 s.
- The simulator with block time made monotonic again: 71 of seeds 0 to 299 fail, the first being seed 4.
- With the check of the closed ranges taken out: 14 of those seeds run a transfer twice, the first being seed 1.

**A wrong guess.** We expected the simulator's leaps of the calendar to go on exercising forgetting. A leap is a jump, so
the steady clock now ignores it. The fault `hurry_calendar` moves time in steps of 4 s instead. Even so, only 2 of 600 seeds
renewed a settlement, until `pay_in_the_future` put the two faults in a row; then 11 of 400 did.

**What remains** is in [guarantees.md](../../docs/guarantees.md#wrong-clocks).

## "Never executed" must rest on the closed ranges

**Problem.** The archive denied a transfer once every steady clock had passed its grace. But a steady clock leaps over an outage,
and the expiries in it stayed open. Clocks that later went back there could run a transfer that the archive had denied, and a merchant
who had believed it would have charged twice. We had listed this as a limit. It is a wrong answer, so it had to go.

**Options.**
- *Close the outage when the probation ends.* Clocks that are a year ahead for 16 minutes would then freeze the shard for a year.
- *Let a late transfer run as `expired`, however late.* It gives a receipt. But the shard must then remember it for ever or close its
  expiry, so anyone could close the whole of a skipped year.
- *Let every closed range grow as fast as time passes.* Chosen. An hour that was skipped is closed an hour later. If the clocks had
  really been an hour ahead, the true time has passed that hour by then, so nothing live is closed. It replaced a rule that
  extended a range only if it was within a minute of the steady clock.

The archive now denies a transfer only if its expiry is closed wherever a bucket can be. The price is time: a fare that expired at the
end of a ten-minute outage is denied ten minutes later, and one from the end of a day's outage a day later. A shard that runs no
transfers afterwards keeps that delay for all later fares too.

## What the first block's probation gave up

At first that change loosened two tests, which an independent review objected to.

- *A command that expired unused could be obeyed, if clocks went back within 15 minutes after a late start.* For commands, the time of
  governance's first blocks now has a probation of one minute. A mistake there costs an operator a second signature, and no fare. The test is
  as it was. We first gave every jump that short probation. Then clocks that were wrong for two seconds made commands expire afterwards,
  in 6 of 100,000 seeds.
- *A movement is dated early if clocks go back five minutes after a late start.* That test was wrong. The same blocks come from clocks
  that were ahead for five minutes and were put right, and there it demanded a false date. What it should have guarded is that a closed
  statement never changes, and that had been broken after every stall. Now a day closes only when the steady clock has passed it, and
  a test holds the archive to that.

**What no rule can do.** Clocks that stay ahead for over 15 minutes, or race ahead in short steps, write the same log as time that really
passed. A shard with bounded memory must forget the transfers of that time, and so must refuse their expiries when the true time gets there.

## L6 in detail

[The manual](../../docs/protocol.md) states the rule. These are its steps and constants, under rules 8.

- **L6 Block time** follows the leader's clock, in both directions. A block's time is its parent's or later, or else more
  than 10 s earlier (a **setback**). So a leader whose clock is up to 10 s behind the parent repeats the parent's time. A
  voter refuses a new block whose time is more than 5 s from its own clock, unless it repeats the time of a parent that is
  at most 15 s ahead of that clock. It also refuses one if only the block, or only its clock, is over 15 s past the parent: a leader
  must neither hide a standstill nor invent one (X5). It never judges a carried-over block by the clock. Thus a block that wrong clocks dated
  a year ahead can become final, and the next block under right clocks has the right time again. A leader
  whose clock jumps by over 15 s while a block of its own still needs votes steps down at once. Replay protection does
  not depend on block time moving forward (M3).
  - *Comparing clocks.* Three votes can carry a block into the next view (S5). So validators tell each other the time about
    once a second, and at once after a jump. One proposes and votes only while the last word of four peers, carried forward by
    its own stopwatch, is within 10 s of its clock. A block that is dated over 15 s wrong thus takes five clocks that agree, three of them honest.
  - *Asking anew.* Words may be old without its knowing: they were held up, or its machine was suspended with both its clocks. So
    each of the four must also have answered a call of its own with such a time. It drops all answers, and calls again, when it enters a
    view, and before it proposes or votes for a setback. While its last final block is over 15 s old, only calls of the last 15 s count.
    The proposals that go ahead of a view's first lock (L2) need only the words. The leader's votes for them need the answers.

## M3 in detail

[The manual](../../docs/system.md) states the rule. These are its steps and constants, under rules 8.

- **M3** A shard remembers the **settlement** of each transfer (its outcome and position, the payer's balance after it,
  and the credit's stream, position and generation) until its expiry plus a grace of one minute. The
  memory is the records of the last few minutes' blocks, which every later header certifies through its history root,
  and which every snapshot holds. So a resend gets that same settlement, with proof, even from a validator that never had
  the block. A transfer that is not remembered and arrives within the grace, by block time, executes as `expired`. After
  the grace it is refused, and only the log knows its fate.

The closed expiries are at most 16 ranges.

The clocks decide only *when* an expiry is closed. For that a shard keeps a **steady clock**, which starts at the time of
the genesis. For example, all clocks jump a year ahead and return after ten minutes. The steady clock has meanwhile
advanced by ten minutes, so nothing of the future is closed, and the next fare is paid. After a month's outage the shard
serves at once too, and its steady clock follows a quarter of an hour later.

A shard's first block is no exception: its parent's time is that of the genesis. So a shard that begins more than 20 s after the
genesis treats the wait as an outage. An added shard catches up with its first buckets: a title (G2) carries the sender's `now`
(step 2), and the receiver's steady clock moves forward to that, but not past the time of its own block.

In every block:

1. The **step** is the block's time less its parent's, or 0 if that is negative. The steady clock advances by the **time
   passed**. That is the step, but at most 2 s if the steady clock is ahead of the parent's time, and 0 if the step is over 20 s.
   A leader cannot make so long a step while clocks are right, unless it makes no block for 10 s.
2. The **lead** is the block's time less the steady clock. A **probation** begins with the first block that has a lead. It
   notes the lead nearest to zero that it sees, and begins again if the lead vanishes or changes its sign. It adds up the
   steps of the blocks after its first, each counted as at most 20 s. At 15 minutes the steady clock moves by the noted lead,
   and a new probation begins. From here on, `now` is the earlier of the block's time and the steady clock.
3. The end of every closed range moves later by the time passed, but not beyond the block's time less 60 s and 1 µs. So an
   expiry is normally closed as soon as its grace is over, and clocks that go back cannot revive a transfer that never ran.
   After a stall of over 20 s, that happens later by the length of the stall, until step 4 begins a new range.
   At the genesis, every expiry up to 60 s before it is closed: a network serves from the time of its genesis on.
   Governance also closes `now - 1 µs` in every block. It refuses a health report whose date plus 10 s is closed, and a command
   whose expiry is. It also refuses a command whose expiry lies between its first block and the last one before its time first
   jumped, if those are a minute or more apart. Governance's own state lists all these ranges, so a client sees why a command is refused.
4. After its entries, the block forgets earlier blocks, oldest first. One of time `t` is **due** 60 s after the latest of
   `t` and its records' expiries, and at most 180 s after `t`. It is forgotten if it was due before `now`, or if `t` is later
   than both the block's time and the steady clock. If `t` is over 60 s before `now`, `t` is closed, so that a shard which runs no
   transfers gets past a stall too. Each of its settlements whose grace ended before `now` has its expiry
   closed. Any other is **renewed**: appended to this block's records, unchanged. The block stops at the first that it may
   not forget, or once it has renewed 1,024 or more.

Closing also closes any gap of at most 60 s beside it. With a 17th range, one more gap is closed: the one whose width is
the smallest share of the distance from `now` to its far end.
