# What a fare costs a gateway of packed rush hour

**The problem.** Each of twelve gateways takes 5,000 fares a second for 48 shards. A fare cost 87 µs in `054f3004`, then [108](../measurements/the-whole-path-together.md), and the aim was 43.
RESULT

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

## One batch for a turn

Without IFMA a batch costs about 70 µs, and each signature in it 9. A turn had five cards, so most of their cost was the batch's. A certificate went by its keys' tables, at 80 µs or more, since 343 tables of 60 KB are never in the cache.
Now its seven signatures join the cards' batch, with the keys' square roots remembered. The session then believes those very checks, and judges the receipt as it always did. A batch that fails changes nothing, so blame falls where it did.

The session's task was woken by a turn's first packet, and so ran before most of that turn's requests had been read, and again after them. It now lets the others run first.

## What binds

In the last profile, signatures have 27% and the two writes 17%, with their delivery on loopback. No function of ours has 1%, and most samples are on a first touch of memory, which is cold again when the receipt comes.
The roofline of 16 µs supposes batches of 50, IFMA, warm caches, and no certificate. **Without IFMA, the kernel and the signatures alone are over 43 µs.** These could remove them, and none was built:

| | Saves, of about 80 µs | Why not |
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

**RSA cannot reach 10 s on two cores without IFMA.** With that switched off, the signature alone took 1.0 ms, which is 8.1 s of two cores, and the key exchange 1 s more. All else would have to take 110 µs a gate, and took 590, of which 100 were
for gates that gave up after 3 s and dialled again. The kernel's backlog overflowed three times in all of these runs, so it is not what makes a slow one.
