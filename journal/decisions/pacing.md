# When a leader makes its next block, and how large

**The problem.** A block costs seven syncs and some forty wake-ups whatever is in it: about 2.7 ms of CPU, against 0.15 ms
for each fare (from runs at 27 and at 114 blocks a second, with IFMA). An idle shard should answer at once. A shard among 48
on one machine must not, though it has the very same 1,250 fares a second as one that has the machine to itself. So the rate
cannot decide.

## The interval

The leader measures **congestion**: how much longer its fifth vote takes than the network alone would need. Blocks were five
times that far apart, and at most 40 ms, unless a round itself takes longer. Both kinds are in the code; a fixed interval is
`shortest_block_interval_ms = longest_block_interval_ms` with `block_spacing_factor = 0`. A setting above 100 ms needs a longer
`leader_timeout_ms`, and none counts for more than 250 ms ([leaders-x20](../bugs/leaders/leaders-x20-blocks-set-too-far-apart.md)).

Rush hour for 15 s on 32 AMD EPYC cores without IFMA, at `ae863df`; the first run of each was starved by the machine's host.

| | p50 ms | p99 ms | CPU µs a fare |
|---|---|---|---|
| adaptive (it settles at about 33 ms) | 51, 31, 34 | 1057, 61, 61 | 377, 346, 349 |
| fixed at 20 ms | 89, 25 | never, 110 | 434, 396 |

Fixed is better at the median and worse where it counts, and it would make an idle shard wait 10 ms instead of 3.

**The factor is a trade, and we did not get both ends.** At 3, the leaders together use whatever CPU there is: 8 cores sat at
6.1 busy, at 369 µs a fare and p99 53 ms; at 6, at 4.9, 302 µs and 59 ms (one run each). We chose 5, to leave slack for
faults. The price was that a lone shard at 1,250 a second had a p99 of 15 ms, where a quarter of CometBFT's would be 10.

**Asking the machine got both ends.** Congestion cannot tell a busy machine from a large block: a lone shard's blocks grew
because they were slow, and were slow because they grew. So the node now reads from `/proc/stat` how much of the machine
*other* processes use. Up to 10%, blocks are one round apart; from 50%, six. One run each, on 32 Xeon cores with IFMA:

| One shard, 1,250 a second | p50 ms | p99 ms | CPU µs a fare |
|---|---|---|---|
| one round apart | 2.1 | 4.0 | 1,643 |
| and at least 4 ms (chosen: nobody at a gate can tell) | 4.1 | 6.7 | 742 |

Sampled twice a second, the machine still looked roomy when a rush had begun, and the first second's p99 was 100 to 330 ms. A
busy validator on a roomy machine now looks every 60 ms.

At the other end, from 76% to 86% the interval grows by three quarters, because waits rise far more steeply there than a later
block costs ([catching-up.md](catching-up.md)). On the Xeon a factor of 5 gave rush hour p50 15 to 19 ms at 20 to 22 cores, and
8 gave p50 31 at 17.5 cores; we took 6. Where the machine cannot be asked, the factor is always 6.

## Overload

The first version allowed 4,096 entries in flight, which at a shard's share of a full machine is three seconds of work.
Waits grew to seconds, followers saw nothing become final, and there were 400 to 600 view changes a minute, each of which
made it worse. What we changed, in order:

1. **A limit on what is in flight,** which moves towards what becomes final in 100 ms. The rest waits in the pool, which says
   `busy` once its oldest has waited 250 ms. *What it broke:* a shard that was only far away, with three validators 200 ms
   late, had its limit cut too and turned fares away. The leader now takes several long round trips in a row for the
   network's doing, and the limit never falls below 256.
2. **That was not enough.** On a starved machine there were still 450 view changes a run. The logs said why: "it has gone
   silent". A leader has three times a follower's work, so a fair scheduler keeps it waiting the longest, while the round
   trips between followers, which the timeout followed, stay short. A follower now also remembers how long a leader was
   silent *and then spoke after all*, and allows two and a half times that, up to a second. In one pair of runs side by side,
   12 shards on 4 shared cores, view changes fell from 16 to 6 and the rate rose from 7,950 to 11,400 a second; another pair
   was not overloaded, and showed nothing. *The cost:* a lying leader can earn itself that second by pausing on purpose.
3. **Less work under overload, not more.** The second round stays off ([voting.md](voting.md)), and slices go half as often.

## Busy payers

Five accounts flooding at 10,000 a second through the same connection as the riders had 1,688 riders turned away. Their
transfers were rate-limited, but then joined the riders' queue. Now a payer that comes again within 10 ms has a queue of its
own, behind the riders, and its rate falls while the shard is congested.

## Resting

A fare reached the leader about every millisecond, and waking for it cost more than taking it in. Between blocks, with the
next already due at a set time, the loop now sleeps for up to 12 ms. Together with the factor of 5, the early links to other
shards and the busy payers' queue (`d0d0638` against the five commits that end in `64078d5`), three
alternating runs of 30 s:

| | p99 ms | p99 of the first 5 s | CPU µs a fare |
|---|---|---|---|
| before | never (starved), 68, 74 | 73, 84, 106 | 405, 385, 390 |
| after | 61, 61, 61 | 61, 65, 73 | 356, 356, 355 |

The host's contention was fading during these runs, so "before" had a little more of it each time. We did not measure the
four apart.

## Fixed against adaptive, again

At `3a04e12`, with pacing by crowding but before the 4 ms minimum, on 32 AMD EPYC cores without IFMA. The two took turns. The
third fixed run was made later, on another such machine, which its host starved a little.

    fixed="--set shortest_block_interval_ms=20 --set longest_block_interval_ms=20 --set block_spacing_factor=0"
    benchmarks/rush.py shorter $fixed
    benchmarks/rush.py far --shards 24 $fixed

| | Adaptive | Fixed at 20 ms |
|---|---|---|
| rush hour, 15 s: p50 / p99 ms | 34 / 102, 34 / 74, 34 / 94 | 39 / 320, 31 / 189, 65 / 1,109 |
| rush hour: CPU µs a fare | 349, 353, 338 | 409, 404, 419 |
| 24 shards, 20 ms round trips, healthy: p50 / p99 | 56 / 79, 55 / 74, 55 / 73 | 57 / 72, 57 / 72, 57 / 74 |
| the same, one follower silent | 83 / 106, 82 / 102, 81 / 103 | 85 / 100, 85 / 100, 86 / 101 |
| CPU µs a fare over both | 652, 654, 656 | 530, 539, 549 |

**Adaptive wins on the full machine, which is the case that counts. On the half-full one, fixed is the better buy:** the same
p99 or a little less, for 18% less CPU. Adaptive makes half as many blocks again there, and gains only 1 to 5 ms at the median.

**Pacing by crowding made the first second of a rush worse.** These are `ae863df`, from before it, and `3a04e12` in turn, for 15 s.
"Starved" is how many seconds the cores waited for the host; the last figure includes two further runs.

| | Before | By crowding |
|---|---|---|
| starved | 38, 7, 0 | 25, 2, 14 |
| p99 ms | 1,098, 62, 62 | 77, 126, 179 |
| p99 of the first second | 288, 76, 100 | 102, 209, 327 |
| p99 of the median second | 407, 60, 60 | 68, 58, 64 |

The likely cause is that crowding is sampled every 500 ms, so a load that jumps from nothing to its peak meets leaders who
still think that the machine is empty. Sampling sooner came after these runs; [the benchmarks](../measurements/earlier-figures.md)
have its figures.

## On a wide network

With 20 ms round trips the leaders still filled the machine, for blocks that gained a rider nothing. `benchmarks/rush.py far` at
`c5b36a5` on the Xeon, as it was and with `--set shortest_block_interval_ms=32`:

| | As it was | At least 32 ms |
|---|---|---|
| p99, healthy | 106, 101 | 95, 89 |
| p99, one follower silent | 155, 122 | 135, 111 |
| CPU µs a fare | 379, 379 | 349, 340 |

The waits overlap, and the cost does not. So on a crowded machine blocks are now at least one and a half round trips apart, up to
the longest interval.

## Cheaper blocks on a crowded machine

Timed beside the floor at `32613eb`, with blocks set to 25 ms, two healthy runs on the Xeon had p99 35 and 34 ms. The pacer chose
about 18 ms there, and had 39 to 40 ms at 11% more CPU. We took that for a gain in both. **It was one in CPU only:** run in turn,
the waits are the same within their noise.

| | Commit | |
|---|---|---|
| never closer than 25 ms | `183c5b4` | Dropped. It holds back a shard whose rounds are quick on a machine that others crowd. A story of stragglers showed it: 141 blocks in 4 s instead of 1,681, and nobody left far behind |
| the spacing doubled, up to 25 ms | `e675cd9` | Kept. Rush hour gets blocks about 22 ms apart, and quick rounds still get close ones |

Each pair ran in turn, with `32613eb` as "before". `rush.py short` and `followers` on the Xeon, where a compiler at idle priority
may have disturbed the first row; `followers --shards 24` and `shorter` on the EPYC.

| | p99 before | p99 after | CPU µs before | CPU µs after |
|---|---|---|---|---|
| `183c5b4`, Xeon, healthy | 41, 35 | 40, 36 | 312, 310 | 281, 289 |
| `183c5b4`, Xeon, one silent | 52, 54 | 42, 42 | 319, 322 | 304, 295 |
| `e675cd9`, Xeon, healthy | 44, 40, 39 | 36, 42, 44 | 319, 311, 314 | 292, 281, 314 |
| `e675cd9`, EPYC, 24 shards, one silent | 52, 48, 44 | 41, 46, 54 | 433, 448, 444 | 414, 408, 413 |
| the same, as two return | 59, 55, 52 | 56, 69, 61 | | |
| `e675cd9`, EPYC, 48 shards, healthy | 100 (starved), 62, 61 | 87, 73, 60 | 334, 326, 322 | 324, 323, 312 |

So a fare costs about 6% less wherever blocks were closer than 25 ms, and the median waits 2 to 3 ms longer. In the last row they
were further apart already, and the change does nothing. [The benchmarks](../measurements/earlier-figures.md) have a run of the other faults.

## Without the host's load

The plan for [direct ballots](direct-ballots.md) was a pacer that reads no load: twelve times the excess of a round over the quickest recent one, between 5 and 30 ms.
On the virtual clock, with round trips of 20 ms and one seed, p99 in ms healthy and with two followers just paused:

| | By the host's load (kept) | By the excess |
|---|---|---|
| a processor each | 38; 52 | 38; 59 |
| 6 shards on 4 processors | 77; 95, at 261 µs a fare | 68; 95, at 308 µs |
| 6 shards on 3 processors | 88; 122, at 255 µs | 73; 99, at 262 µs |

So the excess wins where the machine is packed, and spends the slack where it is not quite. But the model knows no cold caches and no scheduler, a prototype of this rule
was unstable at rush hour, and no quiet machine was at hand to run that again. The pacer that was tuned there stays until one is.
The other is commit `3d9e4bc`.

## Saying `busy` sooner

Tried: `busy` once a connection's oldest fare has queued for 30 ms with 512 ahead of the next, in place of 250 ms and 256 of its own (commit `bc41046`).
At 12,500 a second the median wait fell from about 445 to 125 ms, and p99 of those served stayed above a second, since clients retry for that long. At 25,000, with
clients that give up at the first `busy`, p99 of those served rose from 620 to 2,240 ms. The likely cause: with short queues few fares are open, so a client takes the
leader for a censor and holds each fare for the followers. The client must change with it, so the old rule stays.

## The pacer of today

Both trials above have since been replaced; [overload.md](overload.md) has the second. The host's load made blocks 7 to 20 ms apart on a machine with room, and saw no shared disk.
The interval is now 18 times the smoothed excess of a round over the quickest of the last second, less 1.4 ms, up to 30 ms. If four times the excess is more, it is that, up to 60.

32 EPYC cores without IFMA, round trips of 20 ms, 8 s, once each. The trials had a factor of 12 and [the new client](hedging.md#load-is-no-failure). Cells give p99, the interval, and busy cores.

| Shards | By the host's load | Excess, nothing forgiven | 0.6 ms forgiven | 1.2 ms |
|---|---|---|---|---|
| 4 | 47; 7; 5 | 57; 15; 3 | 51; 10; 4 | 46; 7; 5 |
| 24 | 79; 30; 16 | 74; 26; 17 | 74; 22; 20 | |
| 36 | 147; 40; 25 | 151; 33; 26 | 145; 31; 26 | |

So rounds differ by over a millisecond on an idle machine, and the plain rule was too eager there. We forgive that, and climb more steeply beyond.
On a half-full machine this pacer spends more processors than the old one.

- **A large block is slow by its own work.** With 20 µs forgiven for each entry, a shard that jumped to 9,400 fares a second had p99 87 ms for 1.5 s, and then 41. Now it is 60 µs, beyond 40 entries.
- **We thought that a small limit in flight was harmless.** With 48 shards on that machine, view changes fell from 50 to none, but 7,733 fares were refused against 1,233, with four cores idle.
  The likely cause: 256 in flight allow 1,280 a second when other shards' load makes rounds take 200 ms. The least is now 512.

The final rule ran once on that kind of machine, at `d4efeb8f`, with 50,000 wallets a shard. That commit also has a cheaper fare, and its host was quieter, so the gain is not the pacer's alone.
No fare went unpaid and no view changed.

| Shards | p50 | p99 | Interval | Busy cores |
|---|---|---|---|---|
| 4, two seeds | 38, 38 | 48, 47 | 7 | 5 |
| 24 | 47 | 65 | 17 | 17 |
| 36 | 56 | 75 | 26 | 22 |
| 48 | 95 | 319 | 35 | 27 |

**With room, this rule missed the aim of 45 ms.** Blocks averaged 7 ms where 5 are allowed. Forgiving every shard more would cost slack on a full machine, so [only a brisk one is](roomy.md).
