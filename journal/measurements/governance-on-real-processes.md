# Governance on real processes

## Hitting a move at each of its steps

A step of a move lasts a few milliseconds, so a schedule of times hits it only by luck, and a schedule that is long
enough for a slow machine is idle on a fast one. The lab got two rows instead. `await` holds the schedule until the
observer has seen something final, and `stop` ends the load with the story. To hold a move at a step, the tests freeze
the shard that is to take the next one. Twelve moves then cover three shards at four steps in about 20 s, on two cores
as well. Each test also demands that the checker met forwarded credits and receipts from new owners, since a pass over
none would show nothing. A "power cut" here is SIGKILL of all seven: unsynced writes survive it.

## Checking a handover

The checker replays shards apart. A sender's later stream positions depend on how it cut a handover into parcels, and
copying that rule would have made the checker agree with the ledger's mistakes. It takes the parcels from the receiver's
log instead, and holds their contents against the sender's replay.

## What the first runs found

- **A rescued shard stood still for a minute** when the leader timeout was long. Its first proposal reached validators
  that had not begun the epoch. It was repeated after half a timeout, by when it was too old to vote for (L6). It is
  now repeated within a second.
- **An operator's command could miss the one before it.** A follower answered, 65 ms behind its leader. The command line
  now waits for a block that is younger than the command.
- **The rescue's test was wrong.** It holds a shard still for 3 s, and demanded that no gate gives up. But a queue that
  stands still says "busy", and a gate gives up on that after a second, both by design. The tests that hold a shard up now
  tell their gates to insist (`--busy-patience-ms`), and still demand that every fare is paid.
- **The pacer takes a slow shard for an overloaded one.** The least round trip rises by an eighth a sample, so for many
  seconds a delay of 200 ms counts as work, and little is let in flight. In `slow.csv`, 4,300 fares were turned away before
  the drain; in the runs from before the pacer, at the same priority, none. The cause is from reading the code. It has [since been mended](../bugs/bugs.md).

## Figures

[`benchmarks/governance`](../../benchmarks/governance/README.md): 4 shards, 2,500,000 wallets, 5,000 fares a second, on a
32-core machine of which other work used 5 to 28 cores. At ordinary priority the usual p99 was over a second, which
showed nothing. These ran on 10 or 12 cores at real-time priority; the disk was still shared. The checker passed each.

**A quarter of a shard moves:** 1,024 buckets, 156,000 accounts. Waits are p50 / p99 / max in ms. "Usual" is all the
rest of the run, other programs' disturbances included; in an undisturbed second its p99 is 8 to 14.

| `step_bytes` | Took | Moving accounts | Others meanwhile | Usual |
|---|---|---|---|---|
| 400,000 | 1.4 s | 15 / 98 / 123 | 12 / 51 / 62 | 6 / 61 / 181 |
| 400,000 | 2.1 s | 18 / 136 / 173 | 13 / 62 / 82 | 5 / 28 / 127 |
| 50,000 | 8.8 s | 15 / 37 / 70 | 12 / 33 / 45 | 7 / 72 / 170 |

A moving account is far within its second. **The others do wait longer than usual:** twice as long at the median, and
some 45 ms more at p99 than in an undisturbed second. Steps an eighth the size take 20 ms off that for six times as long,
and leave the median where it was, so much of the cost is per step. We kept the default, and did not profile it.

**A standby signs** 1.4 s after the order. Two runs at ordinary priority, with every core taken, gave 2.8 and 3.7 s.

**Three validators are delayed by 200 ms.** Governance decided after 8.4 and 8.5 s, the shard was empty after 14.8 and
16.4 s, and the p99 of all riders was back under 20 ms after 14 and 15 s. During the drain the other shards' median was
34 ms, against 7. Twice the p99 passed a second in the first two seconds, while leaders changed. In the first run it did
again from 19 to 24 s, on all shards at once, while another run on the same disk was closing.

**A shard has no quorum for 20 s.** It was marked after 4.2 s. The other shards' median stayed at 5 ms. Their p99 was 42 to
45 ms, against 27 to 32 before, in a run whose noise is of that size; for three seconds after it came back, while its
backlog of credits landed, it was about 80. The stalled shard turned away the fares that had waited for more than 10 s.
