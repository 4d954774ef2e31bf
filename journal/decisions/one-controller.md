# One controller that noise does not fool

**The problem.** The window shrank until a block became final within 50 ms of the network's least delay. A round that is slow for jitter, a disk or a longer path never gets there, so shards gave up half of their fares
with no processor full ([K45](../bugs/stops/K45-slow-rounds-cap-a-shard.md)). And `flow`'s parts fed each other: the pacer set the block rate, the rate chose among three tempos, those set the timeouts, and one of them changed the pacer's signal.

## The window

| Option | |
|---|---|
| Aim at a multiple of what light rounds take, passively | tried earlier, three times. Under load there are no light rounds |
| A rate from each vote, `entries / (time − least round trip)`, and the third highest | tried earlier. It mended five rows. A slow sync or a longer path looks like a low rate |
| The same, less what each vote says that its sync took | not built. It needs a new field, a defence against liars, and still cannot tell a longer path from a full link |
| **Cut when all rounds are slow, then time a light round before the cut stands** | chosen. One experiment covers jitter, disks and distance, and nobody reports anything |

The window is what the shard has been seen to serve in two unloaded rounds and 23 ms. Only blocks without a quorum's votes count against it.

The rows are those of `lab/src/sim/timed/windows.rs` and K45's test: one shard, round trips of 20 ms, seed 1. Waits are of those served, in ms.

| Row | Before: given up; p99 | After |
|---|---|---|
| 1. jitter of 20 ms, the leader and its successor cut off | 14,902; 1,390 | 0; 956 |
| 2. the same, two followers | 14,834; 1,077 | 0; 391 |
| 3. two cut off, and a third syncs in 100 ms | 16,425; 1,308 | 0; 1,137 |
| 4. 12,000 a second, with jitter | 1,156; 2,043 | 0; 450 |
| 5. a full processor | 27,202; 254 | 27,007; 161 |
| 6. full links | 11,674; 386 | **11,795**; 252 |
| 7. all disks take 100 ms | 14,200; 997 | 0; 910 |
| 8. the path grows by 80 ms | 0; 284 | 0; 196 |

Row 6 gives up 1% more. Its p99 swings between builds, from about 200 to 2,000, with how soon clients believe the overload. "After" also has that day's changes to clients and to the leader's rest.

### What failed on the way

Each is one or two seeds on the virtual clock.

| Tried | What happened |
|---|---|
| One light probe, with full blocks right behind it | on one shared processor the probe queued behind them, and took 133 ms. The window took that for distance: p99 439. On full links, 4,344 |
| A second probe only if the first is slow | on full links a first one passed for quick, and left a window of 442: p99 1,888. Only the second counts now |
| Probes that go alone | p99 173, but only 4,309 fares a second, with one block in flight. Blocks of half a window gave 5,315 |
| A pool that holds 60 ms of the measured rate | with syncs of 100 ms, blocks are 145 ms apart, so it held under one block's fares: 12,504 given up. It now holds half a window |
| Growth on each quick round | one lucky round took the window from 426 to 1,156: p99 310. Two in a row must be quick |
| Growth by the smaller of two rounds' *loads* | half-full blocks held it back, and a longer path cost p99 715 |
| After a slow probe, go back to the old window | too small for the longer round: up to 7,859 given up. It is scaled by the new aim |
| An aim of 1.5 unloaded rounds and 35 ms | a new leader that underestimated the round grew by 3% a round: 5,399 given up |
| A first window of 512 | 7,343 given up after a change of view on a slow disk. 1,024 gave none |
| Any load up to 128 counts as light | a longer path cost 197 for 469, but full links 2,056 for 255. Light is now at most an eighth of the window too |

### Followers that are starved

[On many machines](../measurements/whole-path-on-many-machines.md), hosts withheld half of a server's time for seconds on end. If a quorum needed that server, every round was slow for a while, the window was cut, and a lucky probe let the cut stand.
Windows fell to 128 while no process used half a core. **So rounds that are slow only for some followers must now stay so for a second.** If even the first vote is late, the cut is as quick as before. A liar that votes at once can delay a cut by that second.

These are on the virtual clock, at 4,200 fares a second with two seats cut off and a third that stops for up to 200 ms at a time, in spells of seconds. Cells give the fares given up, and the p99 of the rest. The other rules are in [a patch](../trials/window-under-starvation.patch).

| Rule | One seed | Another | Full links |
|---|---|---|---|
| before | 81; 1,051 | 825; 1,301 | 14,652; 220 |
| a slow probe is remembered for 5 s | 0; 586 | 509; 1,148 | the same |
| four quick probes, and not one | 1,319; 668 | 1,582; 923 | 14,717; 195 |
| a second deep cut undoes the first, and is remembered | 0; 586 | 797; 954 | the same as before |
| every cut waits 500 ms | 89; 480 | 0; 601 | 12,142; **2,095** |
| every cut waits 1 s | 0; 386 | 0; 427 | 10,179; **3,074** |
| it waits 1 s unless three rounds agree within 10% | 0; 386 | 0; 427 | 6,083; **4,497** |
| **it waits 1 s unless the first vote is late** | **0; 386** | **0; 427** | 14,579; 228 |

We had guessed that the probe was the weak part. But a better probe stalls the shard for longer, and it is the cut before it that costs fares.

It does not help when the leader is starved too and is kept: one seed of four at 8,300 a second still gave up 2,392. With two starved followers that every quorum needs, at 8,300, three seeds gave up 16,565, 10,339 and 6,719, for 33,602, 12,692 and 1,687 before.
Letting the window grow by the first vote's time changed little there, and was not kept.

## The interval

[A later change](pacing-by-the-run-queue.md) gave the processors a signal of their own, and cut the slope below to six.

Each follower's votes are measured against its own quickest, and the third lowest mean counts. So the signal is the same whichever seats are gone or slow, and two liars can neither hide a queue nor fake one.
Blocks are 18 times that apart, as before, but at most 18 ms unless the leader's own ballots queue too. Without that limit, a leader that was only late spaced its blocks and dropped its direct ballots, and cost a fare 151 ms.
A slope of 12 was tried and lost: followers that return read the pressure off the spacing, caught up too fast, and cost p99 223 ms.

From 2.5 ms of queueing, a block waits for overdue votes *and* locks ride with proposals. The second began at 7.5 ms, which is why [timed-1](../bugs/tests/timed-1-rounds-that-are-not-chained.md) counted unchained rounds.
**That costs waits on the virtual clock:** three shards on one processor with a silent follower have p99 196 chained and 155 unchained, at 7.2 syncs a block for 11.6. On real processes the order was the reverse, in runs that their gateways spoilt (below).

## Timeouts

One tempo is left: a shard is quiet if its blocks are over 90 ms apart, which no spacing reaches. It takes a burst of eight blocks to end that. With four, and quick heartbeats after two, two stories of backfilling failed, since a newcomer took another peer's snapshot. The allowance is the worst delay of the last half second, or the worst that came three times in five seconds ([K59](../bugs/stops/K59-a-slow-sync-lengthens-the-timeout.md)).

**A wrong guess: that the other tempos were only tuning.** They also hid three faults, because slow blocks made a shard "quiet", and so patient.

- On full links a leader's heartbeats wait behind its blocks. With short timeouts, four to six honest leaders went in 7 s. A proposal now counts as a delay of 0.35 ms for each entry beyond 50. At 0.06 an entry the leaders still went, and at 0.2 from the first entry, a leader that was 30 ms late stayed. A liar gains at most 200 ms, which it could have before by spacing its blocks.
- A move over links of 8 Mbit/s deposed a leader likewise, so its parcels count as a delay too.
- With two seats cut off and a third on a slow disk, the lead went round all seven before followers counted the two as gone. Whoever is silent through a change of view is now gone at once.

## On real processes

32 virtual EPYC cores without IFMA, `--profile measure`, 50,000 wallets a shard, **once each**. "Before" is `86fa36b7`. The others are [the trial](one-controller-trial.patch), whose window differs in detail from the one that was kept. Waits are p50 / p99 / longest.

| 16 shards, four sites, four gateways on HTTPS | Healthy | Seats 0 and 4 cut off for 4 s | Blocks, ms apart |
|---|---|---|---|
| before | 63 / 125 / 176 | 65 / 201 / 283 | 19 to 22 |
| a slope of 18 | 66 / 101 / 139 | 68 / 193 / 284 | 21 to 24 |
| a slope of 9 | 60 / 101 / 135 | 67 / 181 / 258 | 18 to 20 |
| 18, only as far as its own ballots queue, and direct ballots for four clients | 59 / 94 / 136 | 65 / 175 / 266 | 20 to 25 |

So **the targets of 75 and 200 are missed,** and the slope hardly matters: closer blocks bring more queueing, and the spacing settles in the same place.

- **With `--noise 2`, half of all fares were given up,** before and after, while blocks came as usual. The likely cause is a gateway's one thread, which needs 0.7 of a core and gets a third. Scheduler slices of 0.5 ms for validators and gateways changed nothing.
- **48 shards through 12 gateways** waited seconds in every variant, where they take 145 ms without gateways. With two seats killed, p99 was 4,311 before, 2,861 after, and 4,019 with locks that ride only from 6 ms.
- **Five wallets that flood** 48 shards cost the riders p99 176 for 145, and no fare. Beside a lying leader and follower in every shard, 2,093 of 360,000 riders' fares went unanswered and the longest wait was 4.4 s.
  The commonest suspicion was that clients go round the leader. That was not traced, nor run on the old build.

## Constants

`flow` had 87 and has 60. **That misses the aim of half,** and ten of the 27 only moved to their one user: those of floors, the short muster, rations and early blocks.
Of the 60, the pacer has 9 (it had 16), the queue 4 (6), and the client's `Service` and the rule on detours 22, which were not rebuilt.

## L1 in detail

[The manual](../../docs/protocol.md) states the rule. These are its steps and constants, under rules 8.

- **L1 Stable leader.** One leader a view, with up to `WINDOW` blocks above its lock, and thrice that above the final block. No block is proposed or voted for
  on top of 6 MiB that is not final. Whoever ended an epoch leads view 0 of the next, and views rotate from there. Whoever had given it up suspects it at once, and votes for no further end of its.
  1. *Pacing.* Blocks come every second, and 4 to 60 ms apart under load: [40 times as far](pacing-by-the-run-queue.md) as the leader's turns wait for a processor, or six times as far as a typical follower's vote is later than its quickest, and twice that on a full machine.
     Up to a round trip and 20 ms, a wait for a processor [counts thrice](fewer-blocks-on-a-wide-network.md).
     Only a leader whose own ballots queue goes beyond 18 ms for the votes. From 30 ms, the **pressure is high**, and a block waits for overdue votes.
     From 128 to 8,192 entries may await their votes: what the shard serves in two unloaded rounds, and 23 ms or two stalls. Before a cut of a third stands, the leader times two
     light blocks. If those are slow too, the delay is not its load's, and the window grows instead. All this is timed by the leader, and rests on nobody's word.
  2. *Direct ballots.* It names the clients that wait for a block: six, or more within [a budget](a-budget-of-ballots.md). Each validator sends them its `Vote` and `Commit`, once (S7).
     The leader adds the header and paths, and they verify that as a receipt (M5).
     A gateway asks for a shard's ballots only while it brings a sixth of that shard's fares, or its receipts take 60 ms without them.
  3. *Second round.* The leader hands out the lock, after a short wait for the last two votes. While a seat has missed three blocks, votes go to all, as `Open`s do,
     and each forms the lock. A **brisk** shard (with room for blocks 8 ms apart) does so from the first late vote, and for 200 blocks after an absence.
     Under high pressure, votes go only to the leader, and the lock rides with the next proposal: a commit then shares a vote's sync.
     With round trips under 2 ms, ballots go only to the leader.
  4. *Finality* rides with a proposal, within 40 ms in a busy shard on a calm machine.
  5. *Handing back.* If the first leader was lost, fell silent or was passed by a muster, and all seven have since been well for 45 s, the views pass on until it leads again. That costs fares
     about as much as a paused leader. Each further return takes twice as long.
