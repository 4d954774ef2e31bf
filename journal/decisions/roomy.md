# Where a fare's time goes on a machine with room

**The problem.** The roomy targets held on the virtual clock, and [real processes missed them](view-change.md#why-real-processes-take-longer). Most of those figures came from a busy host, which hid the causes.

**Method.** `make scorecard SCORECARD="--setup roomy --case NAME --bin target/measure"` on 32 EPYC cores without IFMA, seed 1, **once each**.
The build was `c4290b83` with a temporary trace of each proposal, round, sync and suspicion, and a switch for the change below (`b2a3195d` to `44bcc34f`). The machine was virtual, and its host counted how long our cores waited for its own.

## The cause that was ours

Syncs take 0.9 ms, and 2.2 at p99, so rounds take from 21.7 to 27 ms. [The pacer](pacing.md#the-pacer-of-today) forgave 1.4 ms of that and multiplied the rest by 18.
Healthy blocks drifted between 6 and 15 ms apart. With followers silent, the quorum needs the slowest that remain: blocks were 12.7 ms apart, and with two silent the shard was brisk for 9% of them.

**A brisk shard is now forgiven 2.4 ms.** Any other is paced as before, and so must become brisk by the old rule. Steady rows give p99, and the leader's the longest wait, in ms.

| | Target | Before | After |
|---|---|---|---|
| healthy | 45 | 46, 49 | 44 |
| one follower silent; two | 58 | 63; 63 | 56; 55 |
| as they return; flapping | 58 | 63; 68 | **59; 59** |
| from a second after a slow leader's fault | 58 | 60 | **65** |
| from a second after a leader's loss | 58 | | **63** |
| leader killed | 110 | 114 | **118** |
| late; stuttering; wrong clock | 170 | 149; 152; 114 | 156; 155; 112 |
| paused; cut off | 170 | | 159; 148 |
| with its successor | 220 | | 217 |

Our cores waited under 4 s in all in each run after the change, and in those before it but for the 46 and the 114, which are from calm stretches of a noisy host. The empty cells fell in noisy ones.
So the change helps the steady rows, and shows no gain in the leader's.

**The price** is more blocks. With four shards a fare costs the validators 1,035 µs for 837, and 1,135 for 819 in the run with silent followers.

| Option | p99, healthy; silent; flapping | |
|---|---|---|
| Forgive every shard 3 ms | 72; 96; 109 | The host was noisy, so this shows nothing. It was dropped because it also takes slack from a full machine |
| Logs in memory, old pacer | not run; 53; 53 | Only to find the cause: blocks stayed 5.5 ms apart |

## Fuller machines

Healthy. At most 3% of blocks were brisk in any 3 s of the traced runs, and under 1% with the change, so it hardly applies there. The differences go with the syncs.

| Shards | Change | p99 | Median interval | p99 of syncs | View changes | Our cores' wait, s |
|---|---|---|---|---|---|---|
| 14 | without | 58 | 14 | 4 to 6 | 0 | 506, with the next |
| 14 | with | 300 | trace lost | | not known | |
| 36 | with | 57,597 fares unpaid | 40 to 64 | 28 to 107 | 57 | 424 |
| 14, on a fresh machine | with | 74 | 14 to 29 | 5 to 10 | 0 | 14 |
| 14, the same | without | 65 | 13 to 22 | 4 to 8 | 0 | 6 |
| 36, the same | with | 109 | 30 | 12 to 18 | 0 | 15 |

We lay the two bad runs to the host. Neither 48 shards nor any number from 5 to 13 was run; somewhere among the latter, shards will stay brisk that did not.

## What remains

- **A noisy host misses every row.** While our cores waited about a second in each second, syncs took 4 to 12 ms at p99 and blocks went 13 to 30 ms apart, with most of our cores idle.
  With the old pacer, p99 with silent followers was 94, and a paused leader cost 251, one cut off 232, and one with its successor 368. The pacer cannot tell others' load from ours, and timeouts rightly grow.
- **Leader killed.** The followers' sockets closed after 3 ms. They suspected at 15 and left the view at 26; the first block went at 41, and the oldest fare had its receipt at 94.
  But that fare was tapped at −24, against −15 under a late leader. The likely cause is that the lab holds a process's last 10 ms of messages inside it, so they die with it.
- **After a leader's fault**, p99 was 54 to 58 in six of the nine phases. With the successor paused too it was 63: a tenth of the blocks were over 9 ms apart. The 65 is by elimination from a phase with a wrong clock, which was not traced.
- **Two rounds leave 3 ms to spare.** Their median is 50 and their steady p99 55, so a few fares that take a fifth trip, as a follower goes or returns, decide those rows.
- A validator that was paused counts that as a delay of 250 ms, and bears a second of silence for some seconds. With two such, the fifth `Suspect` only joins the others, a trip later.

## Wrong guesses

- **Unmapping a killed process's memory** took at most 3 ms here, not tens.
- **A late leader needs no mend.** Its 256 ms did not recur. In each of 16 cases it was suspected of silence after 54 to 65 ms.
- **A commit hardly queues behind the next vote's sync.** From the fifth vote to finality took about 12.5 ms, and 11 with logs in memory. Its own sync is most of the difference.
- **The lab's ticks** made taps 1.2 to 1.3 ms late at p99. That stays in the figures.
