# The gateway, read again and fuzzed

Its HTTP server, its batch of a turn's signatures and its check of JWTs were [new](../decisions/cheap-fares-at-the-gateway.md), and only their author had read them. This is a second reading, of `46ac63ea`.
**No wrong answer was found.** Three small faults of the server were mended.

## The server

[A seeded test](../../crates/gateway/src/server/framing_tests.rs) writes streams of requests, and then damages them. The server must serve a sound stream as it was meant, and any stream alike however its bytes are cut. It may serve no request that hyper would not, which stands for a proxy.
It is no target of `make fuzz`, whose crate would have to build the gateway and the archive. CI plays 5,000 seeds.
It caught all three faults that we planted: a length beside chunks, two different lengths, and a bare line end among chunks.

| Found | By | Now |
|---|---|---|
| Any line passed as a trailer, also one that began a request. hyper refuses those | 55 of the first 5,000 seeds | 400, and the connection ends. 300,000 seeds pass |
| A write had no timeout, so an unread statement held 13 MB until its caller hung up | the earlier trial | the caller must take 64 KB in each idle timeout |
| A caller that offers only `http/1.0` failed its handshake | the same | it is served |

These stay, as they were under hyper: a head may end its lines with a bare LF, and needs no `Host`; and a caller that hangs up behind a pipelined request is noticed only after the present one.

## The batch

A card is marked as checked only if its whole batch holds, and a certificate is believed only for the very same keys, digest and signatures. The batch's weights come from a secret.
[A test](../../crates/client/tests/session/ahead.rs) plays 300 seeds of two turns, with forged cards, copies and damaged certificates, with the batch and without. The endings and what is sent must be equal.
It caught both planted faults: a card left out of the batch, and a certificate believed for its size alone.

## Credentials

[The trial](../trials/gates-with-credentials.mjs) signs its own JWTs, with Node's Ed25519. It first sends 59 odd ones on one connection, each behind a good one: other algorithms, a key in the header, a critical header, doubled claims, and wrong, missing or mistyped audiences, issuers, times and grants.

Then 120 gates pay over HTTPS for 70 s, pipelined, cut at random bytes, with lengths and with chunks. A sixth of the cards are forged, half of them as copies of a true one. A quarter each of the credentials are revoked by id, are revoked by device, and expire, on open connections.
Meanwhile damaged requests arrive, a shard is paused, a validator is killed, the list goes back to an older one and its server is lost, and the gateway is killed once and stopped twice.

| | True cards: 200, 401, 504, no answer | Forged: 422, 401, no answer | Damaged requests | Paid, with resends, and what the merchant got | Wrong |
|---|---|---|---|---|---|
| `46ac63ea`, one core | 17,100; 24,766; 138; 506 | 3,838; 5,521; 103 | 852 | 17,805 | 0 |
| `11146ebd`, four cores, a debug build | 27,533; 29,858; 129; 441 | 6,184; 6,646; 115 | 1,581 | 28,164 | 0 |

Wrong would be another fare's receipt, any answer but 401 at its expiry or 15 s after its revocation, or a 401 before those.

## The fuzzers

`scripts/fuzz.sh 60 4`, on a crowded host, with nightly 1.97. Nothing failed. A minute is little for the first three. The second run began with the first one's corpus.

| Runs, and edges | `46ac63ea` with these mends | `11146ebd` |
|---|---|---|
| liars | 374; 23,371 | 307; 23,331 |
| government | 472; 11,767 | 351; 11,767 |
| signatures | 1,320; 1,781 | 639; 1,778 |
| snapshot | 143,465; 4,397 | 73,168; 4,457 |
| session | 834,493; 4,228 | 667,364; 4,391 |
| proofs | 912,959; 3,207 | 755,550; 3,329 |
| text | 536,497; 3,818 | 719,244; 3,985 |
| wire | 1,047,840; 6,023 | 1,234,670; 6,326 |
| log | 104,803; 996 | 79,263; 1,005 |
| opening | 479,145; 1,428 | 370,640; 1,436 |
| table | 39,384; 1,481 | 35,438; 1,516 |

`make fuzz-gateway` passed all 4,587 cases with these mends, and all 4,608 on `11146ebd`. It runs no refund service, so it gets only 404 from that route.

## Sizing

`front_bench`, with `--profile measure`, on 32 virtual EPYC cores without IFMA. Three runs each in turn, of `46ac63ea` and of that with these mends, which cost nothing that shows. Steal was under 0.3%.
The taps ran on four cores beside the rest, whose validators had their logs in memory. So the waits that a gateway adds are sound, and the whole waits are not given.

| `--cores`, and fares a second | µs a fare: before | With the mends | Added at the median, ms | At p99 |
|---|---|---|---|---|
| 1; 5,000 | 132; 133; 138 | 134; 138; 138 | 0.4 to 0.9 | 1.0 to 2.1 |
| 4; 20,000 | 119; 116; 119 | 113; 124; 124 | 2.2 to 2.3 | 2.7 to 3.0, and once 29 |
| 4; 40,000 | 93; 93; 94 | 91; 94; 98 | 3.1 to 4.7 | 5 to 14, and once 85 |

Both outliers were in the first run, of `46ac63ea`. **We had guessed that the manual's figures, 123 to 129, 114 to 117 and 95 to 96, were too high by a fifth. They were not.** That gain was measured with 48 shards, on a full machine.

| 16,000 gates, two cores | All back after, s: before | With the mends | CPU, s | Connected gates' p99, ms |
|---|---|---|---|---|
| ECDSA (aim 4) | 4.7; 3.3; 2.5 | 3.0; 3.2; 3.5 | 5.7 to 7.7 | 25 to 46 |
| RSA (aim 10) | 13.5; 12.6; 12.1 | 11.0; 12.3; 14.9 | 22 to 28 | 13 to 21 |

| Median of 12 taps, 20 s apart, on a 40 ms link | Beyond a sync and a bare request, ms: before | With the mends | Longest with the gateway hung |
|---|---|---|---|
| Rust | 1.4; 1.3; 0.8 | 1.3; 1.0; 1.0 | 200 |
| TypeScript (aim 5) | 7.7; 6.2; 6.0 | 6.7; 6.1; 7.9 | 211 |

These two are from a crowded Xeon, over TLS:

- **An idle gate** takes 10.4 KB, with 15,000 on a gateway that had 98 MB before them (one run). 100,000 were not measured again. One try ran out of time, and in the other, at a load of 200, a fare that was signed beforehand had expired when its gate came.
- **The request that keeps a connection open** had never been timed. At the plan's 1,000 a second, from up to 1,000 connections with a token, it took 93, 117 and 116 µs, or a tenth of a core. So with a site lost a gateway needs about 1.1 of its two cores.

## What binds the three misses

No change was found that gains enough, and none was landed.

**RSA.** A storm with RSA takes 16 to 21 s more CPU than with ECDSA in the same run, and 10 s of two cores are 20. Both cores are full throughout, so only a cheaper signature would do: IFMA, an ECDSA certificate, or a third core.

**A fare's CPU.** It was not profiled again: [the kernel and the signatures](../decisions/cheap-fares-at-the-gateway.md#what-binds) alone exceed the aim of 43 µs. [The table of a fare's time](where-the-time-goes.md) adds that a packed gateway's thread waits for a processor longer than it runs.

**The TypeScript gate.** We asked whether V8 loses its code or its heap while the gate is idle. Hooks timed about 30 taps of each, 20 s apart, on a Xeon with much steal. Medians, in ms:

| Node 20 | Until the sync | Until it is sent | From the answer to the barrier | All |
|---|---|---|---|---|
| as it is | 2.6 | 1.0 | 3.9 | 8.1 |
| `--no-memory-reducer --no-flush-bytecode` | 2.6 | 0.9 | 3.9 | 7.5 |
| `--always-sparkplug` | 2.4 | 0.8 | 3.5 | 7.1 |

It does not: no part moves with the first. Compiling everything gains under a millisecond in the parts, as 200 earlier taps [did](../decisions/a-quick-gate.md), and a library cannot set that. So cold caches bind, under Node's HTTP client and seven calls into OpenSSL.
The demo card's key is 1.15 ms of it, which a real gate is spared. But that gate must verify the card's signature, which the SDK skips for a `Wallet` of its own process, so it would gain less.
Building the request during the sync could hide up to 1 ms. It was not built, since rule 1 of a gate would then rest on the transport.

## A changed key

The Rust and C gates took an account whose key had changed only by a card, and so, unlisted, did the TypeScript gate. Now it signs a debit or a hold with no authorization. `Card` keeps its fields, since programs construct it, and becomes an `Authority`.
TypeScript's `Office` could not refund for such an account. It also took the owner's own holds for another key's, since it did not know that those follow the key (C3), so a payout could not be finished.
