# What a fare costs the side that pays

**The problem.** At rush hour the lab's gates, which drive the client library, took 48 to 59 µs a transfer, against an aim of 15. A gateway took about 105 µs, against 50.
**Both aims are still missed.** Three small changes were tried, and no redesign.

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

## Not built

- One anchor shared by a block's receipts. Each now has a copy of the header and the signatures. It changes the type of a public field.
- Hashing the shared upper nodes of a block's paths once: at most 4% of the gates.
- A loop of our own for `POST /v1/transfers`, in place of hyper and axum: at most a fifth of a gateway, for a second parser of HTTP.
- Base64 by SIMD: at most 1.5%.

Together these would not halve either figure.
