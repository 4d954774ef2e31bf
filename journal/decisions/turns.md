# Turns, wake-ups and packets

**The problem.** Of the 391 µs that a fare cost all seven validators, a profile gave about 120 to the event loop, the sockets, TLS and the
rounds of attestations. A turn of the loop finds its code cold. On the virtual clock a fare took 1.56 turns, and about half of all turns
were a leader's that brought it nothing but a fare. The terms were that no fare, credit or read gets slower, and that five still attest a slice.

**How it was measured.** Two networks ran side by side on the same six cores of a Xeon with IFMA, at real-time priority, one with
the change: 4 shards, 5,000 fares a second, 14 s, `--rtt-ms 20`, `verify_threads = 0`, blocks 30 ms apart, `--profile measure`, disks in memory.
Other work filled the machine, so only the two figures of one row compare. Each row is one run. The build had direct ballots, but not yet the
planned hashes or the single sync. This virtual machine counts no instructions.

| Change | Added to | µs a fare | Gain | System calls in 10 s | Whose |
|---|---|---|---|---|---|
| A turn that only brings fares polls no part | nothing | 503 → 482 | 4.2% | 258,000 → 258,000 | both |
| The wrapper wakes a leader once for a fare | the first | 458 → 450 | 1.7% | 276,000 → 256,000 | **the lab's** |
| Attestations share the packets of blocks | both | 496 → 467 | 5.8% | 255,000 → 233,000 | both |
| **All three** | nothing | 457 → 414 | **9.5%** | 280,000 → 241,000 | |

In the last row, p50 and p99 in ms went from 52.5 and 71.8 to 52.9 and 71.8 for fares, from 152 and 269 to 143 and 255 for credits, and from 24.9 and 129 to
24.8 and 126 for reads. The wrapper adds turns and makes each packet dearer, so the gains marked "both" are smaller without it. They were not timed without it.
For the packets alone, the virtual clock gives up to 2.5%.

## Short turns

`poll` and `deadline` walked fourteen parts on every turn. Now `poll` remembers when the next duty is due, and any input but a leader's fare
clears that. While it stands, a turn only answers resends, and asks the proposer whether a block is due. This relies on what the simulator already
demands: that no part forgets its deadline.

## The wrapper

`--rtt-ms` woke a leader when a fare came to its socket, and again 10 ms later to hand it over. The second wake-up is gone while the leader has fares
for its next block. Every poll first hands over all that is due, so each fare gets its whole delay and makes the same block. Reads and all other requests are still
handed over on time. A resend may be answered one turn later, as by a leader that rests.

## Attestations that ride

This was held back at first. It shifts the timing of every slice, and two fault tests rested on that timing. One had a pinned seed, and now finds its own.
`a_restart_gives_no_credit_to_a_survivor_that_has_left_since` dropped all health reports, and ordered a replacement before the standbys had reported again. It now waits for them.

A round of attestations began on a timer of its own, and cost six packets each way. Now a new header waits for a block that is nearly due,
and the request leaves with the proposal. A follower whose vote waits for the disk puts its answer off by one turn, so both leave together. It is one turn and not
"until the sync", so that a stuck disk holds no slice back. Slices that a move or a read waits for do not wait for a block.

On the virtual clock, with 4 shards and blocks 30 ms apart:

| | Packets between validators, a fare | Turns | Credits p50, p99 | Reads p50, p99 |
|---|---|---|---|---|
| before | 0.651 | 1.56 | 80.8, 141 | 21.8, 104 |
| requests ride: headers 60 ms apart, and up to 30 of waiting | 0.594 | 1.51 | 81.0, **171** | 21.6, 110 |
| and answers too | 0.526 | 1.46 | 80.9, **171** | 21.7, 111 |
| the same with 55 and 15 | 0.539 | 1.47 | 81.0, 142 | 21.5, 103 |
| **the same with 50 and 20** | 0.532 | 1.48 | 80.8, 140 | 21.4, 96 |

The first guess only ever made a header later, and the slowest credits missed a block. The second gained nothing on real processes, whose blocks a crowded machine
had stretched to 52 ms. That falls outside its window. Packets a fare, with 5 shards and 3,000 fares a second:

| Blocks apart, ms | 30 | 36 | 42 | 52 |
|---|---|---|---|---|
| before | 1.29 | 1.26 | 1.16 | 1.09 |
| 55 and 15 | 1.05 | 1.15 | 1.09 | 1.08 |
| **50 and 20** | 1.05 | 1.12 | 1.10 | 0.82 |
| 45 and 25 | 1.03 | 1.10 | 1.15 | 0.80 |

It costs up to 1.6% more signature checks, since headers can be closer. With 2 shards and 52 ms blocks on real processes, the gain all went
into quicker credits: 418 → 422 µs a fare, and a median credit of 76 ms for 124.

## Threads that spun

A machine with four shards or fewer gives each validator threads for signatures, and every batch of 32 woke one. It then spun, calling `sched_yield`.
Now a batch is shared from 64 on, in the same chunks as before. With 2 shards and `verify_threads = 1`, leaving the batches of about 37 whole took a fare from 439 to 399 µs,
and system calls from 286,000 to 127,000. Waits stayed at 48.6 and 63.6 ms. Rush hour has no such threads, and gains nothing.

## What lost: a leader that sleeps while its block is on the wire

A leader rests between blocks ([pacing](pacing.md)). It could also rest from its proposal until one least round trip has passed, since no certificate can come sooner.
In `Validator`, with `polled_at` noted by each whole `poll`:

    let votes_due = oldest_flight.map(|it| it.proposed_at + rounds.round_trip).filter(|&due| due > polled_at);
    deadline = deadline.min(votes_due.unwrap_or(Moment::NEVER));
    can_rest = (pacer.is_idle() || votes_due.is_some()) && is_gathering_fares();

On the virtual clock it halves the turns, from 1.46 a fare to 0.72, and saves 6.4% of the modelled time.
But reads go to the leader, on the same connections as fares, so a socket cannot wake it for the one and not for the other. The median read rose from 21.7 to 27.8 ms,
and a fare's from 59.9 to 60.3. It is not in the product. It would be the next thing to take if reads had a connection of their own.

## What is left

A fare still takes about five system calls under the wrapper: 1.4 `epoll_wait`, 1.1 reads, 0.7 sends, 0.6 settings of the timer and 0.5 writes to the disk (2 shards, 52 ms blocks).
Before these changes the kernel had a fifth of the samples, tokio 4%, and `net`, `node` and TLS together 4%, with no single function worth a rewrite. Certificates and slices
have since joined a block's batch of signatures ([sums.md](sums.md)).

## An independent review

It found nothing to mend. A fare at a leader changes only the pool, its connection's allowance and the receipts owed. A short turn sends those, and works out afresh when the next block is due, so no deadline is lost.
The wrapper never hands a fare over early. It can be a turn late with the fare that fills a block, which errs against us. Nothing that landed touches attestations.

## What lost later: short rests in flight, and an allocator that never purges

The aim was to halve the shell's part of a fare, about a quarter of the whole. **It is missed, and nothing below was kept.**

`validator: let a leader rest while its block is on the wire` slept for 4 ms at a time until votes could come, and let a wrapped leader rest too. On paper it saved 3%.
Two networks side by side on four cores of a busy Xeon, 15 s, blocks set to 30 ms. µs a fare, without and with it, for two runs:

| | Against no rests at all | Against rests between blocks |
|---|---|---|
| 3 shards each, cores full | 382 → 382; 389 → 387 | 371 → 381; 400 → 407 |
| 2 shards each | 507 → 485; 491 → 493 | |

With 2 shards the median read was 1 ms slower. We guess that a leader which waits for a core already finds several fares when it gets one, so the gain goes just where it is needed.

`MIMALLOC_PURGE_DELAY=-1` gave 428 → 413 and 428 → 433. Not built: resumed handshakes, since the key exchanges had 0.5% of a short profile of rush hour; and an `epoll` of our own in place of tokio's, on paper 2%.
