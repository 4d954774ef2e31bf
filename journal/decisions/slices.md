# How often slices go

**The problem.** A slice carries a certificate that all seven validators of the receiver must check, however few credits it
brings, and 48 shards have 2,256 streams. Fewer slices cost less, and make a merchant wait longer for the money. The rider's
receipt does not wait for them. `slice_interval_ms` (X3) was set to 700 by arithmetic, to keep credits under a second.

## What we measured

At `3a04e12`, on 32 AMD EPYC cores without IFMA. The three settings took turns, with seeds 42 to 44. Times are in ms.

    benchmarks/rush.py shorter --seed 42 --set slice_interval_ms=250
    benchmarks/rush.py far --shards 24 --seed 42 --set slice_interval_ms=250

| Rush hour, 15 s | 250 | 700 | 1,500 (in effect 960) |
|---|---|---|---|
| fares, p50 | 39, 36, 38 | 34, 34, 34 | 34, 34, 33 |
| fares, p99 | 120, 119, 125 | 102, 74, 94 | 114, 93, 81 |
| credits, p50 | 288, 273, 277 | 391, 392, 390 | 477, 479, 477 |
| credits, p99 | 539, 513, 523 | 803, 803, 803 | 1,045, 1,043, 1,042 |
| reads, p99 | 142, 130, 141 | 134, 123, 130 | 140, 131, 130 |
| CPU µs a fare | 382, 374, 379 | 349, 353, 338 | 336, 331, 328 |

| 24 shards, 20 ms round trips | 250 | 700 (in effect 480) | 1,500 (in effect 480) |
|---|---|---|---|
| fares, p99, healthy | 81, 78, 76 | 79, 74, 73 | 75, 75, 72 |
| fares, p99, one follower silent | 110, 108, 105 | 106, 102, 103 | 103, 103, 102 |
| credits, p99 | 385, 382, 377 | 579, 571, 568 | 571, 574, 565 |
| reads, p99 | 147, 150, 136 | 160, 164, 148 | 151, 172, 140 |
| CPU µs a fare | 689, 673, 679 | 652, 654, 656 | 649, 646, 678 |

Two runs at 700 came before these, to warm the machine. In rush hour they had p99 179 (starved by the machine's host) and 74,
at 364 and 356 µs; the first was also run with round trips, at 83 healthy and 109 with one silent. In runs this short, p99
leans on the first second of the rush ([pacing.md](pacing.md#fixed-against-adaptive-again)).

## What it shows

**We kept 700.** Of the three, it is the cheapest that keeps credits under a second. At 250 credits come 280 ms sooner at
p99, but the riders pay: 9% more CPU, and every run's p99 above every run's at 700. The longer interval saves 5% of the CPU,
does nothing that we can see for fares, and misses the second.

**Reads hardly care.** A read that needs a credit asks for its slice out of turn, so its wait does not follow the interval.

**A wrong guess:** we meant to measure 1,500, and did not. A leader serves some stream at least every 20 ms
(`WIDEST_SPACING` in `relay/mod.rs`), so that small networks get their credits quickly. A turn of all streams therefore takes
at most 960 ms with 48 shards, and 480 with 24, whatever the setting. The last two columns of the second table send slices
equally often, and their difference is this machine's noise. The setting still lengthens the wait before a resend.

**Nor does 250 give all that it says.** Credits took about 100 ms more than the interval at 700 and 960, but 270 more at 250.
A leader sends mostly when a block becomes final, and only a few slices at once (`BURST`), which would explain it. We did not
test that.

**On a nearly full machine** slices went half as often, but only once rounds took 40 ms, by when riders already suffered. The
interval now grows from 76% busy, and has doubled at 86% (`32613eb`). We could not show a gain: with the portable verifier and a
silent follower, p99 was 246 and 65 before, and 74 and 81 after, and the host's mood decided more than the change. It stays because
slices are three tenths of the signatures, and credits paid only 25 ms for it in the quiet pair.

## Following the pacer

A fleet has room where one machine has none, so one interval cannot suit both. All streams are now served within 24 of the pacer's intervals, between 180 ms and the setting.
With blocks 30 ms apart that is the setting, as before. On the virtual clock, with 16 shards and 20 ms round trips:

| | Before | Now |
|---|---|---|
| with room, 1,600 fares a second: credits' p50, p99 | 151, 314 | 81, 137 |
| the same: checks a fare | 59 | 74 |

**Tried, and taken out:** sending first to a shard whose slices show a new leader ("relay: let slices follow the pacer, and serve a new leader first").
With 16 shards, 30 ms blocks and a paused leader, the slowest credit went from 841 to 629 ms at 4,000 fares a second, but from 1,047 to 1,093 at 1,600.
We guessed that a leader with no credits for a shard stayed unknown to it. Early acknowledgements gave 946, and heeding the view of a stale slice 935.
Its test asked for 700, which is one turn and a view change, and failed. We did not find what the slowest credit waits for.

**Not met:** p99 500 ms with 48 shards on one machine. By the first table it takes an interval near 250, and 9% more CPU, on a machine that has none to spare.

## X2 and X3 in detail

[The manual](../../docs/system.md) states the rule. These are its steps and constants, under rules 8.

- **X2** A **slice** is a run of a stream with a header that five have **attested**. A validator attests a block only if it holds it as final,
  and takes part in agreement. The five are of the committee that sits after the block. A certificate would not do, since three keys can complete one of a block that was dropped.
  Whoever has slices to send asks its peers for those signatures itself. Every validator of the receiver
  verifies the slice, and applies only what follows its own cursor, which advances in the same block. Retries, overlaps and
  replays therefore do nothing, and a leader cuts what is old off a slice or a page before it goes in a block. Nothing is ever refunded on a timeout.
- **X3** A leader sends slices to the receivers' leaders in turn. It serves every stream within 24 of the pacer's intervals (L1), which it takes as at least 180 ms and at most
  `slice_interval_ms` (700). Slices keep to that setting while the shard is near its rate (M8).
  When the leader at either end changes, a stream's next slice waits for no turn. But on a congested machine a new leader sends none for 400 ms, and they go down to half as often. They go sooner (at a bounded
  rate) when a read waits for one that no block in flight has. Slices that can wait use a new header at most every 50 ms, and wait up to 20 ms more
  if the request for attestations can then leave with a proposal. Any validator serves them when
  asked, and followers send them when nothing is acknowledged for some seconds, or when any entry has stayed unacknowledged for
  3 s more. A follower of the receiver that is brought a slice holds its leader to it (L3), and then asks the bringer for the rest of the
  stream. It watches one slice of a stream at a time, but one with over twice as much news takes that place. So no leader can hold
  slices back, or let them trickle.
  What may be a copy of over 8 KiB is cut to its first 2 KiB, or its first parcel, and a leader does not send again what it has queued. A slice that is asked for holds what would land in a second at the pace
  of the last, and at most four times as much. While such a backlog lasts, a seat has one request to answer at a time. One whose answer took 300 ms and brought nothing new is left alone for up to 15 s.
  A leader whose slices go unanswered asks the receiver's next two seats for the proof of a later view (L2), and turns to its leader.
  Acknowledgements ride the reverse slices. Until then the sender keeps the entries, and its snapshots include them.
