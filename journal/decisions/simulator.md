# A simulator that can be believed

**The problem.** A campaign that passes proves little by itself. The simulator's first 300 seeds ran on agreement code that
had hardly run before, and 299 passed. Either the code was good or the simulator was blind.

## Can it see?

We weakened the real code, one rule at a time in a throwaway build, and played seeds from 0.

| Weakening | Seeds that failed | Mostly caught by |
|---|---|---|
| ballots leave before the sync | 100 of 100 | durability |
| a transfer may repeat in unfinished blocks | 100 of 241 | agreement |
| an overlapping slice is credited again | 100 of 298 | money |
| entering a view forgets the tail | 100 of 342 | forks, agreement |
| a block's signatures are not checked | 38 of 500 | agreement |
| a receipt's path to its certificate is not checked | 38 of 500 | receipts |
| the client ignores its read token | 25 of 500 | reads |
| opening a view forgets the tail | 22 of 500 | equivocation |
| a lost or old disk is trusted | 11 of 500 | equivocation |
| backing of 4 | 9 of 500 | forks |
| a restarted leader proposes on | 8 of 500 | equivocation |
| a voter goes on after a conflicting lock | 3 of 500 | equivocation |
| a view may be opened twice | 2 of 500 | equivocation |
| fast certificate of 6 | 6 of 1,500, two of them forks | recovery, agreement |
| **backing of 2** | **0 of 1,500** | |
| **reports' locks ranked by height alone** | **0 of 1,500** | |

The fast certificate of 6 first passed 500 seeds. The liars that hid certificates and the liars that chose the least
knowing reports were different liars, and the fork needs both; `withhold` now does both. The last two rows are why the
scripted stories exist (see `weakenings.md`).

## Choices

- **A lull before the calm.** The plan was to demand progress once all faults have ended. But the promise is progress with
  two liars, so liars now go on after the network has healed. Every liveness bug in `bugs.md` needed that, or a validator
  that stayed down.
- **Poll only when due.** A validator is polled on input or at its own deadline, never for good measure, which would hide a
  forgotten deadline.
- **Liars collude through messages alone**, so the same code lies in real processes.
- **Bugs are kept as stories, not as seeds.** The next change of the mix makes a seed another run. Four of the first seven
  stories passed without their fix at first, and had to be sharpened; the story of the dribbling peer failed without its
  fix under one draw of the liars' choices and not under the next, so it is a weak guard.
- **A panic parks its thread.** Release builds abort on a panic, which would end a campaign at its first one. The hook
  reports the seed and never returns.
- **Real signatures, verified once a seed.** They are about a third of the time. Nothing else stood out in the profile.
  What cut a seed from about 0.4 to 0.2 s was bounding the bursts: one seed had 88,000 transfers.
- **Governance is drawn apart, for two seeds in five.** The other three draw what they drew before. With it a seed costs
  about 0.35 s on average, and the profile is flat. Drains and new shards move thousands of buckets, so they are rare.
- **The books follow an account through its owners**, and work out each parcel themselves. They take only governance's
  orders on its word. Three of the stories of governed seeds' bugs passed without their fix at first, and were sharpened.
- **The simulated operators were wrong once.** They tried to rescue a shard that was still being founded, which is never
  marked stalled. They now retire it.

## Counts

On 2027-01-01, while the code was still changing: seeds 0..1500 and a further 22,606 from 1500 on, with shared signature
checks (S9) in, and none failed. Earlier builds had played some 35,000 more, which found the bugs in `bugs.md`. Among the
1,500, recovery took 1.1 simulated seconds at the median, 5.6 at p99 and 18.7 at most; the limit is 60.
That was before governance was played. The counts with it are in [docs/simulator.md](../measurements/campaigns.md).

On 2027-01-02, seeds 4000000..4019000 passed on `3e0a855`, with reboots that erase bookmarks, and with rushes.

## Why it missed leaders that serve badly

One lying leader could stop every fare (known-1, agreement-2) or hold credits back for ever (money-2), and a million seeds had passed. There were three reasons.

| It lacked | It now has |
|---|---|
| load: a seed offered about 40 fares a second, which the followers' quota could carry | [rushes](../../docs/simulator.md#rushes), in one seed of 64, with up to 1,250 fares a second |
| a measure: one fare in 60 s counted as service | the invariant `share`: 95% of fares have a receipt within a second, and every credit lands within 25 s |
| liars that sign nothing wrong | leaders that serve only followers, trickle, bury followers in certificates, end epochs, skew dates and hide reports |

An independent review took each fix out again, and played the rushes of seeds 0..1024:

| Without the fix of | First failing seed | Rushes that failed, of 16 |
|---|---|---|
| known-1 | 63 | 4 |
| money-2 | 319 | 7 |
| agreement-2 | 575 | 1 |

`model/rediscover.py` repeats that. The tricks were written with those bugs in view, so this shows only that they cannot come back unseen.
The same review [broke three fixes](../measurements/two-liars.md) with tricks that the simulator lacked. It has since been taught the first of them, and to mix its tricks.
The other two need timing that is exact to tens of milliseconds, and are kept as stories.

## Why it missed two critical bugs

An independent review of `14deb05` forked a shard and halted one, although 40,000 seeds had just passed. Both attacks
begin with a snapshot's install. The simulator missed them for three reasons.

1. **It checked only outcomes.** A fork needs five commits, and a halt needs every holder of a block to drop it. One
   validator that commits to a rival of a final block, or drops its locked block, broke no invariant. Now `own_log` and
   `locks` object to the first wrong step.
2. **Its liars followed scripts**, and no script kept an abandoned lock for a validator that restarts.
3. **Its faults seldom met the moment.** The first bug needs a crash after a snapshot is saved, and before the next vote.

With the fixes taken out (`model/rediscover.py`, commit `62c0f0b`), the ordinary seeds find the restart into an old view at
**seed 2085**, and the dropped blocks at **seed 980**.

The second bug was easy: the first run with `locks` found it at seed 339. The first took five rounds of work. We counted,
with throwaway marks, how many seeds reached each of its two halves.

| The simulator had | Seeds | A ruled-out lock reached someone | Someone restarted behind its snapshot's view | Failed |
|---|---|---|---|---|
| the random liar, and crashes at milestones | 1,000 | 14 | 42 | 0 (and 0 of 3,000) |
| rushing liars, who mostly avoid moves that cost them the lead | 1,000 | 24 | 44 | 0 |
| a straggler; liars who share their moods | 16,000* | 41 | 31 | 0 |
| reports that keep a mood's secret; a validator cut off after an install | 6,000* | 45 | 93 | 0 |
| fewer other faults around a straggler | 6,000* | 70 | 93 | 0 |
| fewer rejoins; moods that favour what is ruled out | 6,000* | 50 | 118 | 2 |

\* Only the seeds with random liars, a straggler and crashes after a saved snapshot were played: 2 to 8% of them.

So the simulator was tuned with this bug in view. None of those changes names the attack, and each is a habit that any
attacker might have. But a bug with another shape may need other habits, and the numbers above say how rare its steps can be.

**How often, and by which check.** Of seeds 0..14000 we played the 1,100 or so of that kind. In four of them a validator took
a lock against its final log, which `locks` reports. We switched that report off and let the four run on. None got as far
as signing a `Commit` for the lock, so `own_log` did not fire, and no fork formed. That needs the validator to hear of no
later view until it is active again. The whole attack is therefore still shown only by its scripted story.

**Wrong guesses.**

- We expected uniformly random messages to be enough. A liar that sends them loses the lead within a tenth of a second,
  and a follower can do little. Most of the gain came from making its choices agree with each other for a while.
- A test gives the shard three random liars and expects a fork. It showed that each liar was handing the honest members
  the proof of its accomplice's equivocation. With that mended, 12 runs of 200 fork within half a second; before, none did.
- The lull seemed to prove that a shard recovers. It accepted any answer, and excused a fare that was past its grace, so a
  shard that refused everything passed. `service` asks for a fresh fare that is paid.

**Closer to the node.** The simulator let a validator work while its disk synced, never encoded a message, saved every
snapshot within 30 syncs, delivered messages to a process that had replaced the one they were sent to, and never ran with the
default hold on locks. It told validators of crowding only from seed 100,000 on. All that is changed, and
[docs/simulator.md](../../docs/simulator.md#where-it-is-kinder-than-the-real-node) lists what remains. In one seed of four a
validator still works during a sync, since the core's interface allows a shell to do that.

**The cost.** In one quick build on a busy machine, a seed took 0.48 CPU-seconds before and 0.62 after. The second figure
includes other changes of the same days, such as checking every signature. The profile is still flat.
