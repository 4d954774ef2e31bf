# A short timeout that a slow machine does not trip

**The problem.** A paused leader cost its fares over 400 ms, a censor over 1.5 s, and a leader that served only its followers several seconds. Seven files
judged the leader. A prototype with a plain timeout of 60 to 90 ms was quick on a machine with room, and made hundreds of false view changes at rush hour.

## The timeout

| Option | |
|---|---|
| 200 ms and four round trips, lengthened by silences that a leader ended | as it was. A liar could teach its followers to wait a second |
| 60 ms or three round trips, and nothing else | the prototype. On a full machine every process is late by tens of ms |
| lengthened by the host's load | not tried. It sees no slow disk, and no stolen processor |
| **lengthened by the worst delay that the follower has met itself** | chosen. A leader cannot cause that by keeping anything back, and on a shared machine or disk it is the leader's delay too |

A follower measures how late it wakes, and how long its ballot takes from the proposal to the disk. It keeps the greatest of the last 2.5 to 5 s, and allows the
leader four times that beyond its heartbeat's interval. A mean would not do: the question is the worst of tens of thousands of gaps.
A quiet shard gives too few samples and has little to gain, so under 20 blocks a second it keeps the long timeout. So does a new process.
Its leader also sends heartbeats only as often as before, and so does one whose machine is so full that its blocks are 70 ms apart.

Resends, health reports and slices keep the long timeout too. At half of 60 ms, a leader would resend every block that took a second round.

## Figures

The longest wait in ms, on the [virtual clock](virtual-clock.md): one shard, 1,250 fares a second, round trips of 20 ms, one seed. The middle column has
[direct ballots](direct-ballots.md) and the new duties, and `leader_timeout_ms = 200`. The lies are by a leader and its successor.

| | Before | At 200 ms | At 60 ms |
|---|---|---|---|
| leader killed | 127 | 105 | 106 |
| leader paused | 427 | 313 | 168 |
| leader 30, 50 or 70 ms late | 146, 197, 258, for good | | 162, 186, 166, then deposed |
| leader 180 ms late | 759 | | 167 |
| leader and successor paused | 735 | 430 | 213 |
| `censor` | 1,665 | 1,159 | 502 |
| `withhold` | 1,655 | | 530 |
| `mute` | 1,302 | | 376 |
| `starve`, `junk`, `busy` | 5,812, 6,364, 7,400 | | 497, 530, 652 |

With round trips of 2 and 60 ms a paused leader costs 82 and 482. Packed, with four shards on two processors, it costs 283.

Real processes could be run only beside other work, at a load average of about 150 on 32 cores. Four shards at 5,000 a second for 10 s, once each: p99 455 ms and
8 view changes before, 343 ms and 6 after. That shows no collapse, and nothing finer. **Rush hour has not been run with this change.**

## What else it took

- **The oldest vote is timed,** and not the last progress, so a liar cannot let blocks through one at a time.
- **Finality rides with the last proposal before 40 ms are up,** and not with every one. Each certificate costs six followers seven checks.
- **A leader that leaves most fares to its followers goes after one timeout.** With the rule on detours alone, `starve`, `junk` and `busy` were no better than before.
  Only paid fares count, or junk would hide it. A client can make an honest leader look so, which is why it works twice and then once in 30 s.
- **Clients do not go round a leader whose receipts keep coming in order.** On a slow machine the slowest fares were copied to the followers in nearly every
  100 ms, and those then deposed an honest leader. The learned wait stays, against the first plan: it is what makes a client send less to a slow shard.
- **`Busy` is believed only once from a leader whose receipts have stopped.** Believed twice, one `busy` liar cost 563 ms.
- **A leader echoes the quicker of a follower's last two heartbeats.** It echoes each for a second, so one stall would have counted as three slow round trips in a row.

## What is left

[Later work](view-change.md) took up all of these but the two on detours.

- The scorecard's virtual rows, one seed, miss by a little where faults follow one another: p99 59 to 62 against 58 with followers on slow disks, throttled or flapping,
  and 66 a second after a leader stutters; a longest wait of 171 to 180 against 170 with a leader late, paused or on a very slow disk.
- Real processes at a load average of 150, with a follower and then the leader paused, still lost leaders by the rule on detours, as far as their logs tell. Clients that hold back did not end that.
- A leader on a slow disk (30 or 50 ms a sync) keeps the lead, and its fares wait up to 93 or 129 ms, until governance replaces it.
- A leader that is 50 ms late is found only by its round trips, which takes about 600 ms.
- An overload still changes a leader now and then, by the rule on detours.
- **A follower's own delays say nothing of another's.** `riders_are_served_while_two_members_and_a_neighbour_flood_their_shard` failed once, at a load average of about 170 on 32 cores: two liars
  flooded two of the five that were needed, and the other three deposed four honest leaders, mostly because no block had become final. 58 of 5,116 fares were told `busy`, and paid when resent. Every
  promise held. [It was mended later](../bugs/stops/K63-two-flooding-liars-depose-leaders.md). Until then the test ran beside no other Rust test. On a machine with 6 other busy cores it paid every fare, with p99 302 ms.

## Tests that changed

| Test | Now |
|---|---|
| `watchdog.rs`: the timeout doubles only after views that outlasted it | `flow/tests/failure_detector.rs` asserts every step of the doubling, and that it comes down |
| `detours.rs`, both tests | moved to `flow`, word for word |
| `misled/carried_blocks.rs`: leaps do not lengthen the timeout | reads `timeout()`, since no timeout is taught any more |
| `governed/moves.rs`: a move survives at any step | it gave its next order once governance called both shards beating, which reports from before the crash could satisfy. The order was then rightly refused, as the new processes' first reports came. It now also waits for a report from each restarted validator |
| the virtual clock | tells validators how crowded their machine is, as the node does. Without that they paced as on a crowded one, and p99 with two seats down was 58.7 ms against a bound of 58 |
| the simulator's tricks of burying and of repeating credits | they first taught a long timeout, and were now deposed for trying, so no seed of 0..1500 had a slice that overlapped. They teach nothing and take turns of 100 ms, not 300. The marks that must be reached are the same |
| the virtual clock's throttle | kept its backlog's times when it was lifted, so a seat stayed mute for a minute, and a later fault was a third one (p99 684 ms). The backlog now leaves at once, as in real runs. It showed now because a follower sends far more than it did |

## L3 in detail

[The manual](../../docs/protocol.md) states the rule. These are its steps and constants, under rules 8.

- **L3 Reasons to suspect.** A leader that keeps fares waiting is replaced, and nothing that it holds back makes its followers more patient.
  1. *Measure.* The **allowance** is four times the worst delay that you have met yourself, in waking or in syncing a ballot: in the last half second, or three times in the last five.
     One that sixteen quick ballots have followed counts only once.
     A proposal counts as a delay of 0.35 ms for each entry beyond 50, up to 50 ms, since the leader must send it six times. In a view's first 1.5 s it counts for no more than earlier delays did.
     The **timeout** is 60 ms, three round trips to a quorum, or 40 ms plus the allowance, whichever is longest. The **long timeout** is at least 200 ms plus four round trips,
     and stands in for it in a quiet shard, whose blocks are over 90 ms apart. The timeout doubles from the third failed view in a row, and comes down again.
  2. *Hold the leader to these,* unless you were paused yourself:

     | It owes | Within |
     |---|---|
     | a message | three quarters of an undisturbed timeout (45 ms), or half of one plus the allowance. Half a timeout, if it is new and has long been silent. In a quiet shard, the long timeout |
     | one round trip in three, and one sync | a third of a timeout, or the allowance, beyond the network's share |
     | no stalls, by its own word, in three of five spans of 300 ms | a third of a timeout, or four times your own |
     | finality of each block that you signed; of its first | two timeouts; three. Up to about 1 s while two other followers are slow, have missed a heartbeat and not caught up since, have missed a change of view, or flood you (M7) |
     | finality of each fare that you forwarded; of any other entry | two timeouts, likewise; three long ones. A low `shard_rate` lengthens both |
     | service to its clients | [see below](#a-leader-that-clients-go-round-l3) |

     A new leader has a backlog. For 1.5 s, once it has made a block final, its messages and blocks get two more allowances, up to 400 ms. That is not for a quiet shard.

     After a proposal with a move's parcels, the leader may be silent for up to 200 ms more, while it sends the other copies. The allowance is then at least as long.

     [Slow disks and far followers](one-rule-for-patience.md) lengthen all of these. A **round** is three syncs and a round trip and a quarter of the slowest follower that the leader needs. A block gets two, a fare four, any other entry six,
     and a new view one, two and then four. A leader may be silent for two of its syncs, if a quorum's take as long. Service is not judged while disks take 400 ms of a round.
     A follower with a slow disk goes on syncing while the leader is silent, to learn when it is quick again.

  3. *Blame it for no queue.* Forward at most 16 fares at a time, which go first, and watch 16 other entries, in turn.
  4. *Suspect it at once* if its link closes, if it suspects itself or takes no part, bloats the memory of transfers (M8), lets governance's time leap (G4), has a wrong clock (L6), or proposes a bad block.
  5. *Pass on **proof** once, and report it (G4):* two signed proposals for one height, which heartbeats bring together, or one with a forged signature in its block.
     It holds in its own epoch, and costs the liar one turn as leader. A further one must be from the current view.

### A leader that clients go round (L3)

Sixteen fares at a time cannot carry a shard's load, so a leader must not get by on serving its followers. A client turns to them only when the leader
fails it: a fare is unusually late, and is overtaken or no receipts come at all. It [learns what is usual](hedging.md), up to 500 ms or three round trips. A follower suspects the leader

1. if most fares paid in a shard that is not quiet have been brought to it, for over a timeout. This counts twice in a row, and then once in 30 s;
2. or after 20 **detours**, of which one is forgiven every 500 ms. A detour is each 100 ms in which it has a client's fare with the leader, answers one from memory,
   has had a slice out for two long timeouts (X3), or an entry queued for ten. That takes 2.5 s at the least, or three times `leader_timeout_ms`.
   A follower whose allowance is over 200 ms counts each for as much less, down to a quarter, which takes 40 s.

Load is no failure. A client sends no copies for a payer that gets 50 receipts a second, nor when the leader refuses as many and serves others in blocks of 64 or more.
While a shard runs at its rate, a follower takes one fare in 250 ms from each access key, and says `busy` to the rest. That is a detour too. Once three followers have said it, any refusals and any blocks will do.
A liar can act that, so it is believed for 10 s at a stretch, and a quarter of all time. A client that gets 250 receipts a second, while three followers say that the shard
is at its rate, believes it for as long as that lasts: a flood by other clients would leave it no more.

A client that writes only to followers looks like one that is failed. So each such change doubles the limit on detours, up to eight times as many, and one doubling lapses each minute.
