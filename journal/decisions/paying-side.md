# What a fare costs the side that pays

**The problem.** At rush hour the lab's gates, which drive the client library, took 48 to 59 µs a transfer, against an aim of 15. A gateway took about 105 µs, against 50.
**Both aims are still missed.** Three small changes gained next to nothing. Three more, chosen by call graphs, took a fifth off a gateway; one of them was then [reverted](#an-independent-review).

**How it was measured.** Two lab runs side by side on the same four cores of a busy Xeon with IFMA, `--profile measure`, `--rtt-ms 20`, for 7 to 10 s, sampled at 2 kHz.
The cores were crowded, so only the differences mean anything. Every run passed the checker. The client's two builds also differed by other changes, chiefly to the validators' verifier.

## Where it goes

Shares of the samples. The roofline is an estimate for warm caches. The gateway's is in [gateway-threads.md](gateway-threads.md).

| The gates at rush hour | % | Roofline, µs |
|---|---|---|
| kernel | 20 | 4: a tick of 1 ms brings a shard 1.25 fares, so a fare takes 0.57 writes |
| B-trees | 15 | 0.3 |
| copies and allocation | 12 | 0.3 |
| SHA-256 | 5 | 1: about 20 blocks |
| certificates | 3 | 1 |
| the rest: the session, decoding, TLS, tokio, the lab's record | 45 | 3 |

A gateway of one core without TLS, at 5,000 a second: kernel 32%, signatures 12%, tokio, hyper and axum 14%, allocation and copies 11%, JSON and base64 6%, SHA-256 3%, B-trees 3%.
A quarter of the kernel's share was zeroing new pages, nearly all in the first two seconds, so short runs overstate a gateway's cost.

## Each change by itself

**Fares are found by hashing** (kept). The session's two indexes of fares are hash tables, and the one loop over them sorts what it finds, so a session stays deterministic.
With that went three smaller things, not timed apart: one buffer for encoding requests, a cheaper hash in the driver's and the gates' tables, and the lab's payers kept by row.

| Load | µs a transfer, before | After | Samples in B-trees |
|---|---|---|---|
| 8,000 a second on one thread and one shard, which was overloaded; one pair | 68 | 60 | 878 → 331 |
| 2,500 a second, two shards; two pairs | 90, 81 | 89, 80 | 289 → 121, 271 → 96 |

We had expected the trees' whole share back. With few fares under way, about 1% came back. Probably the cost is the first touch of cold memory, which a hash table pays too.

**A receipt's base64 and addresses go into the JSON whole** (kept). Samples in serde fell from 283, 235, 153 and 163 to 139, 127, 86 and 96, which is 1 to 1.5% of a gateway.

**A connection's place is renewed without counting its holder again** (lost: "gateway: renew a connection's place without counting its holder again"). Samples in B-trees went from
178, 169, 127 and 112 to 176, 166, 121 and 95. It was not tried on four cores, where its lock is shared.

Those two were in one build, and are told apart only by the profile. The gateway's total moved by -0.3, +6.6, -1.1 and -5.7%, which is noise.

## By cause

Call graphs (`perf record --call-graph dwarf`, 1 kHz, 1,000 to 2,600 samples each) of warm processes. Allocation and copies count for whoever asked. The columns had different loads, so read each by itself.

| % of samples | Gateway before: 5,000 a second, 2 shards, no TLS | After: 1,500 a second, 6 shards, TLS | The lab's gates and observer: 7,500, 6 shards |
|---|---|---|---|
| writes, with delivery on loopback | 18 | 22 | 16 |
| reads, polls and sleeps | 5 | 9 | 10 |
| signatures and certificates | 14 | 14 | 6 |
| hyper, axum and the handler; after, the fast path and the handler | 19 | 6 | |
| JSON, base64, bech32, the read token | 14 | 9 | |
| the gates' TLS | | 8 | |
| the session, its links, decoding, Merkle paths | 18 | 14 | 45 |
| tokio; in the last two also the client's driver, and in the last the lab's record | 6 | 11 | 20 |
| places, tokens, counts of fares, hand-overs | 5 | 6 | |
| the checks of the keys | 2 | 1 | 2 |

The first column's build lacked the small change to JSON above. The hottest single function was the allocator's, at 5%. So we took cold memory to be the cost, and set out to touch less of it.

## Three larger changes

`front_bench`, with gateways of one core and TLS side by side before one network, all on four crowded cores. A temporary switch turned each change off. Every receipt was verified.
Waits were hundreds of milliseconds and more, and in two rounds some fares timed out, so only differences within a column mean anything.

| 2,000 a second offered to each, 2 shards | µs a fare, four rounds | Gain |
|---|---|---|
| before | 139, 187, 173, 140 | |
| SIMD base64, and fewer allocations for the JSON | 133, 179, 166, 128 | 4 to 9%; 1% in two rounds of another run |
| the fast path | 111, 164, 135, 109 | 8 to 19%; 17 and 20% in that run |
| unchecked fares | 113, 160, 143, 109 | none: a shard has far more than 16 under way |

| 6 shards | Without unchecked fares | With | Gain |
|---|---|---|---|
| 1,500 a second | 136, 133, 143 | 124, 128, 132 | 4 to 9% |
| 4,000 a second | 89, 91 | 85, 85 | 4 to 7% |

**The fast path** (`gateway/src/express`, [since deleted](one-http-server.md)). A connection begins in a loop of our own around httparse, which is hyper's parser. It builds no header map, boxes no future, hashes the token once, and writes each answer
in one piece. It refuses no request as bad HTTP: at anything unusual it hands the connection and the unread bytes to hyper, so the two cannot disagree on where a request ends. That is for good, since hyper does not say when a connection is
idle. So the short reads that a gate makes stay on the fast path too, by way of the router.

**Unchecked fares** ([reverted](#an-independent-review); this was our reasoning). [Earlier](gateway-threads.md) this lacked a bound, and a proof that no forged copy is answered. Sealed balances gave the proof: a receipt's seal names the signature that
was executed. The bound is a validator's allowance of 25 forgeries, of which we use 16. A thief can make the gateway check everything, as it did before, and can do no more.
In rush hour a gateway has about 7 fares under way for each shard, so nearly all should go unchecked, where checking was a quarter of its cost. **That was not measured.**

The first version sent an unchecked fare at once, while the others waited a tick for their batch ("gateway: leave a few signatures of each shard to the validators"). It gained 3 to 13% before 6 shards at 1,500 a second, but lost 6% before 2, probably
by the extra writes. Now fares are chosen when their batch is due, and wait for none if the last was wholly spared.

A wrong turn in measuring: we first gave each gateway a core of its own. That version then seemed to lose 14 to 21% at 5,000 a second, but the change could not be told from its core.

## On a machine of its own

Three runs each, in turn with `7bca130`, by [the manual's method](../../docs/sizing.md#a-million-gates), on an EPYC without IFMA. The validators changed too. They now make blocks more often, which shortens the wait and
gives a gateway up to three times the certificates. So this is the product's change, and not that of the three above.

| | `7bca130` | After |
|---|---|---|
| four cores, 40,000 offered: paid a second | 39,032, 38,897, 39,109 | 39,207, 39,457, 39,227 |
| µs a fare | 88, 104, 99 | 80, 79, 79 |
| cores | 3.4, 4.1, 3.9 | 3.1, 3.1, 3.1 |
| p99, ms | 74, 94, 75 | 52, 39, 39 |
| of which the gateway adds | 8.8, 18.5, 5.8 | 9.4, 5.0, 5.8 |
| fares a block | 187, 190, 188 | 70, 58, 67 |
| four cores, 20,000: µs a fare | 111, 119, 113 | 92, 96, 96 |
| one core, 5,000: µs a fare | 117, 137, 122 | 132, 116, 110 |
| fares a block | 5.5, 6.2, 5.8 | 2.8, 3.6, 4.9 |

At 5,000 a second no gain shows: the cost follows the number of blocks. Rush hour's gateways have as few fares in each, so the next profile should be of that case, with its seven ballots and one certificate for three fares.

## Not built

- Anything more in the client library. No function of the gates' profile has over 2%. All of `Receipt::under`, with its Merkle path and its copy of the anchor, is 5% of the gates and 2% of a gateway,
  and a shared anchor would change the type of a public field.
- Encoding a block's anchor once for all its answers: under 1%, now that base64 is 0.4%.
- A bech32 of our own: 1.3%. Checking the payee once and not twice: under 1%.
- One system call for all of a block's answers, by io_uring. Most of a write is TCP and waking the reader, which would remain.

Together these would not halve either figure.

## An independent review

**Unchecked fares are reverted** ("gateway: check every signature before a fare is sent on"). That gives back their 4 to 9%, and the figures "after" above were taken with them.
The seal did keep receipts from forged copies, and under rules 4 the late check did. What we had missed is *when* a forger hears its 422.

- A forgery for a dead shard got no answer in 15 s, where it used to be refused at once. `a_forgery_is_refused_without_asking_its_shard_though_a_crowd_is_under_way` shows it.
- A pool makes payers who cannot pay share one slow queue, before it checks their signatures. That is why validators check first for a key that may not read (V4). The gateway's key may read.
  So a gate with only `pay` could fill that queue, forge a fare of any rider, and time the answer to learn whether the rider has that much.
  On one shard, 0.3 s after 800 unfunded fares of the gate's own, a forgery was refused in **2 to 9 ms if the rider could pay, and in 312 to 331 ms if not** (four trials each). After the revert, both take 2 to 3 ms.
  A first trial, which opened each connection only as it sent, showed nothing: probably its own fares held all 16 places.

Answering every forgery after a fixed time would not close that, since a forgery's turn in the queue also delays the thief's own fares.

**The fast path stays.** By reading, it frames requests as hyper does or leaves them to it, looks up the token for each request, and shares scopes, counters, places and the headers of every answer with the slow path.

- Mended: it chose by the raw target, and the router by the path. So a statement asked for as `…/statements/DAY#/balance` was gathered whole in memory.
- Its test compared only the heads of answers. It now compares the bodies too, but for receipts, which both paths write with one function. It does not compare where `content-length` stands among the headers.
- Left: hyper's 120 s for a head begin at the hand-over, so a connection can once stay for 240 s without a whole request. It can lose its place meanwhile like any other.

## Connections that left the fast path

A profile of the lab's gateway at 5,000 fares a second showed hyper, whose samples grew from 8 to 40 a second within one run. A read with `Content-Length: 0` was not plain, so it sent its connection to hyper for good.
The lab's gates send that header, and one fare in fifty is followed by a read. Such a read is now plain. The lab's gates also built a tree of each answer's JSON, and now read only the fields that they use.

Each change is in another process, so one pair of builds tells them apart. They ran side by side on four cores of a busy Xeon: one shard, 4,000 fares a second from 600 gates for 15 s, and blocks 30 ms apart.

| µs a fare, three pairs | Before | After | Gain |
|---|---|---|---|
| the gateway | 91, 89, 93 | 84, 78, 89 | 4 to 12% |
| the gates, over HTTP | 75, 79, 70 | 70, 76, 65 | 3 to 7% |

**50 µs is still missed.** Of the 107 µs in that profile, the kernel took 29 and signatures 19. Tokio took 11, allocation and copies 13, JSON and base64 6, and the session 3.
So with all else free, one connection's read and write for each fare and the check of its signature would use up the aim. The client library was not changed.

Rush hour through twelve gateways then ran once, on 32 calm EPYC cores. It paid all 901,675 fares, at 59,407 a second, with p50 289 ms and **p99 812**. Gateways took 91 µs a fare.
[Another host](../measurements/after-pacing.md) had given 56,333, 1,252 and 100. Processors bind it: the validators took 17.7 cores, the gateways 5.3 and the lab 4.0, and without gateways the validators alone take 23.

    ridgeline-lab run --out /tmp/rush --shards 48 --wallets 30000000 --seconds 15 --seed 52 --rtt-ms 20 --gateways 12 --gates 1000
