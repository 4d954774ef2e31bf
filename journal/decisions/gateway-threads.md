# What a fare costs a gateway, and how it uses several cores

**The problem.** A gateway had one thread, and held 13,000 to 15,000 fares a second. The aims were 40,000 on four cores with TLS, and 50 µs a fare for each of the twelve
gateways of rush hour, which get 5,000 a second each.

**How it was measured.** `front_bench`, with the new [verifier](lanes.md) in every build, `--profile measure`, on a Xeon with IFMA whose load average was 45 to 175. It has no
counters of instructions. Gateways that are compared ran side by side before one network, on 8 cores at real-time priority, in rounds of 3 to 5 s. Four equal ones then agreed to 1%,
while rounds in turn differed by 15%. At ordinary priority the numbers misled: a thread that is kept waiting finds larger batches, and seemed to cost 100 µs where it cost 147.

## Where it goes

We expected one or two culprits, and found none. This is one core at 5,000 a second, after the first three changes below, at 120 µs a fare. The roofline is an estimate, for a quiet core with warm caches.

| | µs | Roofline | Why |
|---|---|---|---|
| the card's signature, in batches of about 5 | 32 | 11 | 4 each, and 34 for a batch; 4.5 each at a batch of 48 |
| kernel | 25 | 8 | a read, a write that delivers on loopback, and a share of a write to the leader and of a wake-up |
| tokio, hyper, axum, allocation, copies | 35 | 4 | a connection's buffers and futures are cold when its next fare comes, and again when its receipt does |
| TLS | 7 | 1 | 2.5 KB, and two cold contexts |
| JSON, base64, bech32 | 7 | 1.5 | |
| the session, Merkle paths, ids, limits | 14 | 3 | 30 blocks of SHA-256 |
| certificates | under 1 here | 10 to 30 before 48 shards | about 35 each, for 3 fares if blocks are 30 ms apart, and for 1.3 if 5 |

So at 5,000 a second before 48 shards the roofline itself is 40 to 60 µs, and **50 µs is missed**, by a factor of more than two. The figure can fall a long way only if
a gateway is busier, so that batches and blocks are shared by more fares: fewer gateways with more cores each.

A twelfth of rush hour in the lab, with all the changes (`run --shards 4 --wallets 200000 --rate 5000 --seconds 10 --rtt-ms 20 --gateways 1`), cost the gateway 112 µs a fare. All 50,103 were paid and checked, with
p99 94 ms. The whole of rush hour, and so what twelve gateways add at p99, was not run.

## Each change by itself

One core, 4,000 a second, two rounds with all four side by side.

| | µs a fare | Gain |
|---|---|---|
| before | 154, 133 | |
| turns of a millisecond, and no task for each fare | 139, 120 | 10% |
| a fare goes past the router and its layers | 131, 113 | 6% |
| the body is read in place, and the answer's buffer has its size from the start | 128, 109 | 3% |

None changed the median wait by more than 0.6 ms.

**Turns.** Signatures already waited for the next millisecond, but the thread woke for each request meanwhile. Now, while 32 fares or more are under way, a thread sleeps out its millisecond before
it looks at its sockets, as a network card holds back interrupts. With fewer it answers at once, so a lone reader is not slowed. With no turns and no wait for signatures a fare
took 144 µs against 120, and 2.2 ms less. Turns of 2 ms took 112 against 130, and 1 to 3 ms more. The rider's wait comes first, so it is 1.

**Small batches wait a tick.** We first dropped the wait for signatures, thinking that turns had replaced it. But with two paying threads at 5,000 a second a turn brings two or three, which cost
81 µs each. Now, in a crowd, fewer than 16 wait for the runtime's next tick. Side by side at 5,000 a second:

| A batch waits if it has fewer than | 0 | 6 | 16 |
|---|---|---|---|
| one core, µs a fare | 120 | 111 | 105 |
| four cores | 186 | 156 | |

The median wait rose by 0.7 ms with four cores, and not measurably with one. All four changes together take 28% off one core. The figures below lack this one, but for the run that offered 40,000. That one, and the manual's for four cores, had 6.

## Threads

Threads with a session each would be four gateways in one process: four connections to every validator, of the 64 that an access key has, and each certificate sent and verified four times.
One session for all would be the limit: before 48 shards with blocks 5 ms apart, certificates alone fill most of a core. So **the shards are dealt round the sessions.** A validator
sees one connection, whatever the cores. Only governance, which each session must follow, sees more. The price is that a fare crosses to another thread and back.

| Four cores, 4 shards, side by side | µs at 5,000 a second | At 10,000 |
|---|---|---|
| 4 threads for HTTP, and 2 that check signatures and pay (chosen) | 187 | 128 |
| 4 threads that each do both, with a quarter of the shards | 193 | 141 |

The second has half the batch, and two more connections to governance. The paying threads do two fifths of the work.

The other side of the trade is a session for each core, which is four gateways of one core. These ran in turn, so differences under 15% mean little.

| Fares a second in all; blocks | Four gateways, µs a fare | One of four cores | One of one core | The validators' µs |
|---|---|---|---|---|
| 12,000; about 65 ms apart | 142, at 47 fares a certificate | 166, at 197 | | |
| 5,000; 9 ms apart, with direct ballots | 304, at 5.7 | 264, at 23 | 141 | 425, 425, 401 |

With large blocks the crossing costs as much as it saves, and the validators do not notice four sessions. What dealing shards surely saves is connections, and certificates when blocks are small.
Direct ballots cost a gateway nothing that we could see, at 5.7 fares a certificate: 310 µs against 312.

Four cores took 103 µs at 19,200 a second and 83 at 27,700, which was 2.3 cores, with no thread above half of one. Offered 40,000, it got 28,400 paid, at 80 µs: the validators took 3.6 of the
8 cores, and the gates the rest. So **40,000 is not shown.** At 80 µs it would take 3.2 cores. The old gateway held 13,000 on the same machine.

Six threads that each wake a thousand times a second cost about a third of a core more than one. So the lab and the Kubernetes manifest say how many cores a gateway really has, the default stops at four, and with `--share-port` it is one.

## What failed, or was left

- Three threads for HTTP in place of four gained 4% at 5,000 a second, and would have less room for reads and handshakes.
- Huge pages, with no memory given back, gained 2%.
- The validators could be left to check the card's signature, which would save a quarter. But they charge a forgery to the gateway's one connection, and a forged copy of a fare
  that is under way would be handed its receipt, with the rider's balance. It needs a bound on unchecked fares for each shard, and a proof that no such copy is answered. [Built later](paying-side.md), once receipts were sealed, and reverted.
- Moving connections onto fewer threads while the load is light would win back part of that third of a core. Not built.
- A runtime that steals work was not tried. It would spread the verifier's tables and the payees' cache over all threads.

## An independent review

It found nothing to mend. Tokens, scopes, limits and metrics are in the handler and its extractors, and the three layers that a fare skips are all in `Routes`. The wait for a top-up and the read promise rest on the
caller's token, not on any session. A held batch always has its tick set, and stopping still waits for the connections of every thread. Bytes that are not UTF-8 become replacement characters, which no
field accepts, so such a body is still `malformed`; that now has a test. One thing is looser: a heavy connection that is turned out on another thread closes at that thread's next turn, so the limit on heavy ones can be passed until then.
