# Rush hour on one machine: longer blocks, not unpaid fares

**The problem.** With 48 shards on 32 cores, healthy p99 was 236 to 273 ms with false view changes, and [with faults 1 to 2% of fares went unpaid](../measurements/both-machines.md).

**Method.** 32 virtual EPYC cores without IFMA, round trips of 20 ms, `--profile measure`. In the trials, knobs changed every 3 or 4 s within one run, and each process kept histograms by the second
(`lab: try knobs that change during a packed run, with histograms by the second`; the first trials' switches were rewritten as the rules below). **A trial's figure is of 2 or 3 s, once, and its run was stopped before the checker.**
Waits also drift down through a run's first 10 s. Hosts took up to 12 of our cores, and each row says how many. Waits are p50 / p99 in ms.

## What we found

Four things answered slowness with more load.

1. **Blocks left on a timer,** answered or not. Rounds of 119 / 885 had blocks 59 apart behind them.
2. **A late vote made votes go to all seven,** for up to 63% of a healthy run's blocks.
3. **Syncs passed for slow,** and up to 98% were lent to a thread. On a host that took 8 cores, about 60% of a sync's time was queueing for a processor.
4. **Hedges deposed honest leaders** by the rule on detours, the commonest suspicion. Each new leader began with no measure of congestion, 47 handshakes and all its slices.

## The rules

A validator times its own ballots as a leader times rounds. **Queueing** is the rounds' excess, but at most twice that of its own ballots, so that a network's jitter is none.

| Rule | Before | After | Cores taken |
|---|---|---|---|
| From 2.5 ms of queueing, a block waits for overdue votes. One silent | 198 / 1,155; 669 unpaid | 153 / 700; none | 4; 3 |
| A sync is lent only if none is quick. The trial never lent. One silent | 153 / 700 | 120 / 226 | 3; 2 |
| the same, healthy, without the first rule | 122 / 741 | 83 / 202 | 0 |
| Blocks are 12 times the queueing apart, up to 60 ms, and not 4. Healthy | 75 / 155 | 76 / 140, 73 / 121 | 0 |
| From 7.5 ms, locks ride with proposals, and commits share the votes' syncs. One silent | 171 / 815 | 146 / 196 | 7 |
| A congested new leader leaves other shards alone for 400 ms. The trial had 500, asked for no views, and let delays fade. The second of a kill | 151 / 477 | 114 / 326 | 0 |
| A straggler writes each run as it comes. p99 of the worst second, on the virtual clock | 339 | 119 | |
| A straggler goes at five times its shard's speed, not three. Two return; then two flap | 93 / 561; 95 / 276 | 84 / 212; 89 / 183 | 0 |
| Service is judged quickly from 10 blocks a second, not 20. The trial had no limit. Unpaid with all lies | 2,527; 7,851 | 975 | 0 |

Not measured apart: a new leader starts from its own ballots' excess; 1,600 entries a second may stay in flight however slow rounds are; a slow follower counts detours for less; a far straggler keeps no proposals.

**Riding locks lose on a calm host:** 110 / 159 against 95 / 144 with one silent, and 86 / 115 against 79 / 112 with two. So they begin only when spacing has run out.

## Whole runs, checked

`make scorecard SCORECARD="--setup packed --case NAME --bin target/measure"`, once each. The calm host's build is earlier: it went by the rounds' excess alone. Neither has the last two rules.
**No fare went unpaid in any of these.** Our cores waited under 2 s in each run on the calm host, and 28 to 129 s on the other.

| | Target | Calm host, seed 1 | Busy host, seed 11 |
|---|---|---|---|
| healthy p99; view changes | 98; 0 | 113; 0 | 281; 0 |
| busy cores; credits' p99 | 22; 500 | 25.7; 854 | 27.1; 1,271 |
| p99, followers silent and returning; flapping | 119 | 217; 778 | 252; 2,312 |
| longest wait: leader killed | 224 | 537 | 825 |
| paused; cut off; with its successor | 350; 350; 420 | 581; 752; 887 | 882; 903; 972 |
| p99 while followers restart | 119 | | 230 |

**Lies still leave fares unpaid:** 975, of which 927 in the three shards whose leader says `busy`, and 48 under censors. A client gives a refused fare one second.

Roomy, on the later build: healthy 42, silent 59, killed 116 to 117, paused 158 to 161. With the successor paused too, three runs took **515, 786** and 206.
Of twelve more, three of them with fading delays, eleven took 204 to 251. The other took 700: syncs of up to 86 ms, on a disturbed host, had made the timeout 344. We take that for the cause of [the earlier 373](../measurements/both-machines.md) too.

## Why the targets are missed

- **Processors.** Healthy, user code takes 19.8 cores and the kernel 5.6; the lab is 2.6 of those. Blocks of 60 ms for 30 save only 1.2, so no pacing reaches 22.
- **The scheduler.** Four to six cores are idle while 50 to 100 validators wait to run. Real-time round robin left 1 to 3 idle, but it needs root, and syncs took 7 to 12 ms.
- **The wait** is a trip of 10, an interval of 47, and a round whose p99 is 55: 112. **With logs in memory it was 55 / 75.** A sync sleeps at least three times, queues after each, and takes 3 / 20. So fewer sleeps are the next thing to try.
- **A silent follower** adds a second round to that. **A paused leader** is left after 150 to 350 ms, four times the delays that all meet, and the next view takes 110 to 190 to its first final block.
- **Credits.** All streams are served in about 530 ms. Serving them in 290 cost fares 84 / 138 for 70 / 113 to 132, and 102 / 222 for 86 / 136 on a host that took one core.

## What failed, and wrong guesses

| Tried | |
|---|---|
| The batch policy (`fleet: run crowded validators under the batch policy`) | 113 against 121 to 140 once; then 116 to 120 against 114 to 120. Taken out |
| Validators pinned to 1, 2, 4, 8 or 16 cores; slices of 0.3 to 20 ms; other priorities for the gates | none beat the spread of the unchanged phases. One core each gave up to 1,253 |
| Long delays that fade after a second, and short timeouts at any spacing | 5 and 6 false view changes as the rush began, and a paused leader still cost p99 561 to 791 |
| An average that moves faster when blocks are few | 214 against 144 |
| Factors of 8 and 18 for 12 | 129 and 114, against 116 |
| The factor of 12 on the rounds' excess alone | on the virtual clock, 141 for 102: larger blocks made longer rounds |
| Rarer heartbeats; attestations that wait longer for a block; taps sent every 4 ms | 108, 110 and 159, against 116 |

- **The hot merchants' shards are not the tail:** no shard had over 8% of the slow fares. Nor are the gates, whose taps were 2 to 6 ms late at p99.
- **The burst as stragglers finish** was laid to the proposals that they had kept. It was their whole absence going to the disk with their first vote, which the virtual clock overprices, since it charges execution by the byte written.

Not tried: an overload of over 10 s, gateways, and the Xeon.
