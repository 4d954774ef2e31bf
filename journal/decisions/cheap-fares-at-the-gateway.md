# What a fare costs a gateway of packed rush hour

**The problem.** Each of twelve gateways takes 5,000 fares a second for 48 shards. A fare cost 87 µs in `054f3004`, then [108](../measurements/the-whole-path-together.md), and the aim was 43.
**It is now 86, so the aim is missed by a factor of two.** That is a fifth less than it was, and 0.85 to 0.9 of what the old build costs in turn with it.

## Where it went

[The probe](../trials/gateway_profile.py) plays packed rush hour, and samples all twelve gateways from its sixth second on. This is the calmest of three pairs, on 32 EPYC cores without IFMA, with `--profile measure`.
"Old" is `86fa36b7`, and "before" is `e2cee67a`.

| µs a fare, once warm | Old | Before | |
|---|---|---|---|
| kernel | 29 | 33 | the thread was switched in 0.18 times a fare, and then 0.37 |
| signatures | 27 | 29 | one card, and a fifth of a certificate of seven |
| HTTP, tokio, allocation, and the gateway's own code | 11 | 23 | a new hyper for each request |
| the session, its links, TLS and hashes | 10 | 10 | |
| JSON and other codecs, copies, tables, the rest | 13 | 13 | |
| all | 89 | 105 | |

**So the rise was hyper, and after that the wake-ups.** We did not find why those doubled. No ballots come in this set-up: a leader whose blocks are further apart than a round trip sends them to two clients at most.

A fare is one read of 439 bytes, and one write of 2,040, of which 1,690 are the receipt in base64. It is at most one write to its leader, and a fifth of a read. The first two are by `ss`,
whose counts for the validators' links came too late to be of use. Allocations and timers were not counted.

## How changes were compared

343 validators need 16 cores, whatever their load. So [a patch](../trials/played-shards.patch) has `front_bench` play the ledger shards itself, with real links and signatures, blocks 50 ms apart, and no ledger.
Gateways of one core ran side by side on the same cores of a crowded Xeon, at real-time priority, with `RIDGELINE_VERIFIER=avx2` and no TLS. Only differences within a row mean anything.

| Change | µs a fare, before → after | Gain | Added to the median wait, ms |
|---|---|---|---|
| a server of our own, smaller futures, one table of limits | 114 → 101, 113 → 102, 112 → 99, with the played shards short of processors | 11% | none |
| the session's task goes last in a turn | 118 → 113, 115 → 111 | 3% | none |
| a turn's cards and certificates in one batch | 113 → 104, 111 → 101 | 8% | none |
| turns of 2 ms in place of 1 (not kept) | 103 → 91, 112 → 103 | 10% | 2.1 |
| turns of 1.5 ms, with one core | not timed alone | about 6%, by the totals | 0.5 |
| the code in huge pages, as validators have it | 92 → 89, 100 → 97 | 3% | |
| mimalloc's large pages, and no purging (not kept) | 103 → 104, 96 → 94 | none: the heap has huge pages already | |
| all but the code's pages | 133 → 100, 136 → 105, 137 → 103 | 24% | 0.2 to 0.8 |
| the same with IFMA | 112 → 84, 110 → 86, 107 → 83 | 23% | 0.3 to 0.8 |
| the same with IFMA, TLS and direct ballots | 123 → 104, 126 → 105, 129 → 107 | 16% | 0 to 0.8 |

In the rows that compare with `e2cee67a`, that build alone had its code in huge pages, since governance's validators ran it too.

## The server

It is one loop around httparse, which is hyper's parser, and it serves every request. [Earlier](one-http-server.md) we had not wanted to own chunks, `Expect`, HTTP/1.0 and streams on a public port. They took fewer lines than we feared,
since two things are simpler than in hyper. A body is read whole before its route sees it. And whatever leaves a length in doubt is refused, and ends the connection: two lengths, a length beside chunks, any other coding, or a bare CR or LF among chunks.

A caller that is refused for its head now hears so only once its body has come, or after 10 s. In return it keeps its connection. An idle TLS connection takes 10.2 KB, against 9.8, with 15,000 on one gateway.

Someone who had not written it used it for 30 minutes, with 152 raw requests against both builds, nginx and haproxy, and four runs with kills and pauses, in which the merchant got exactly the 393,150 fares that were answered as paid.
A malformed `HEAD` got a body, which is mended. `Expect: 100-continue` now gets its 100 before the token is judged, which stays. Device credentials, a browser and more than 2,500 connections were not tried.

## One batch for a turn

Without IFMA a batch costs about 70 µs, and each signature in it 9. A turn had five cards, so most of their cost was the batch's. A certificate went by its keys' tables, at 80 µs or more, since 343 tables of 60 KB are never in the cache.
Now its seven signatures join the cards' batch, with the keys' square roots remembered. The session then believes those very checks, and judges the receipt as it always did. A batch that fails changes nothing, so blame falls where it did.

The session's task was woken by a turn's first packet, and so ran before most of that turn's requests had been read, and again after them. It now lets the others run first.

## All together

The probe again, three runs each in turn, on such an EPYC. "Now" has other changes too, to the validators and the lab's gates, so the waits are not this work's alone. No fare was given up, and the checker passed.

| | Steal, in the worst second | µs a fare, whole run | Once warm | p50 / p99, ms |
|---|---|---|---|---|
| old | 2.3; 0.1; 1.5 | 101; 95; 100 | 86; 89; 89 | 1,674 / 2,834; 1,100 / 1,520; 1,517 / 2,526 |
| before, on another host | 1.3; 0.4; 2.5 | 109; 108; 109 | 104; 105; 102 | 1,223 / 1,617; 912 / 1,216; 1,123 / 1,892 |
| now | 1.6; 0.3; 0.2 | 87; 85; 86 | 89; 86; 87 | 310 / 819; 172 / 516; 181 / 519 |

Once warm it costs what the old build does, but that one is over a second behind, and a queue makes batches larger. The new figure for the whole run leaves out more of the start, since the lab now warms the gateways up.
A gateway's thread still waits for a processor longer than it runs, and is switched in 0.32 times a fare. So the machine is full, and its turns are the kernel's and not ours.

## What binds

There the kernel now has 30 µs, with the delivery of both writes on loopback, and signatures have 25. In the other 31, no function of ours has over 1%. We take them to be first touches of memory, which is cold again when the receipt comes.
The roofline of 16 µs supposes batches of 50, IFMA, warm caches, and no certificate. **Without IFMA, the kernel and the signatures alone take 55 µs.** These could remove them, and none was built:

| | Saves, by estimate, of 86 µs | Why not |
|---|---|---|
| pass a certificate on unchecked, to a gate that asks for that | about 9 | a lying leader could make the gateway answer 200, and write a false read token |
| leave the cards to the validators | about 14 | [it shows a thief whether a rider has money](paying-side.md#an-independent-review) |
| hold a shard's fares until just before its next block | most of a write, and 5 of the cards' | a wrong guess of that moment costs the rider a whole block |
| keep each validator's key's multiples for the batch | about 3 | more arithmetic of our own, for 4% |
| a shorter receipt | under 2 | |

## Storms

By a profile with ECDSA on that Xeon, a gate cost 480 µs: 190 in the signing threads, of which the key exchange is about 100; 94 for its credential; 76 at the door; and 113 for its first fare.
A credential is now checked by our own verifier, with a table of its issuer's key. The storm's CPU fell from 8.4 and 7.7 s to 6.7 and 6.4, and its length from 5.2 and 4.2 s to 4.5 and 3.4, with the other changes above.
Riders' JWTs now have a thread of their own, as credentials do, so that only one thread can be made to keep tables for strangers' keys.

On the EPYC, with no steal to speak of:

| Three runs | All back after, s | Connected gates' p99, ms | CPU, s |
|---|---|---|---|
| ECDSA | 3.8; 3.0; 2.6 | 31; 42; 33 | 5.9; 6.2; 5.9 |
| RSA | 11.9; 11.7; 11.5 | 15; 15; 17 | 23.4; 23.3; 23.1 |

So ECDSA meets its 4 s, and RSA misses its 10.

**We see no way to 10 s on two cores without IFMA.** On the Xeon with that switched off, and before the change to credentials, the signature alone took 1.0 ms, which is 8.1 s of two cores, and the key exchange 1 s more. All else would have to take 110 µs a gate, and took 590, of which we guess that 100 were
for gates that gave up after 3 s and dialled again. The kernel's backlog overflowed three times in all of these runs, so it is not what makes a slow one.
