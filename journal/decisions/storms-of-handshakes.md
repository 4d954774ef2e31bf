# Storms of TLS handshakes

## The problem

24,000 gates moved to two spare gateways, and with RSA-2048 almost nothing was paid for 26 s. Each handshake was signed in the order of arrival, on the threads
that serve fares, even if its caller had given up. A gate gives up after 3 s and dials again, so once the queue is longer than that, all the work is wasted.

## Options

| | |
|---|---|
| A semaphore on the serving threads | bounds the queue, and a fare still waits behind 1 ms signatures. Not built |
| Other threads, oldest first, skipping those who left | those served have waited nearly their 3 s, and leave during the handshake. Not built |
| Other threads, newest first, skipping those who left | **chosen** |
| The same at a lower priority | on a machine with other work, handshakes would starve. Not built |

One thread accepts, reads each ClientHello and finishes each handshake. Only the step that signs goes to a pool, with a thread for each core. A caller that says nothing never
joins the line. The line needs no bound of its own: each who waits holds a stranger's place, and losing that closes the socket.

## Measured

One gateway pinned to two cores, RSA-2048, no resumption. 300 connected gates pay 300 fares a second for 10 s, while 16,000 others connect within one second.
One run each, on a machine with a load of 40 on 32 cores, so the two cores were shared with compilers. The new build was a debug build, and the old one a release.

| | Connected gates: p50 | p99 | Longest | All 16,000 are in after |
|---|---|---|---|---|
| `054f3004` | 266 ms | 4,254 ms | 4,348 ms | 12.5 s |
| New | 49 ms | 120 ms | 158 ms | 14.4 s |

The guess was that the storm would also end sooner. It did not here: at this size the old build's storm ended too, and its median newcomer waited less (3.1 s against 7.8).
Newest first makes an unlucky gate wait out its 3 s and dial again, and 19,836 tries ended so, none of them signed. The storm that never ended was not run again.
The gain that is shown is the connected gates'. The aims of 10 s and 100 ms are yet to be measured on idle cores, with a release build.

Sessions are not resumed across gateways. That needs a shared ticket key, and is a matter of cost.

## A storm that still never ended

`front_bench storm` has 16,000 gates arrive within a second, each of which must get a verified receipt. They dial again within 0.1 s of a failure. With RSA on two idle cores, that storm was still going after four minutes,
with two million strangers turned out. **"The line needs no bound of its own" was wrong.** Strangers had 8,192 places, and each who came back turned out the oldest. That included those who had been signed for
and had not yet sent a request, so the work was thrown away, and the door spent its time on the same callers.

| Change | Why |
|---|---|
| The line sheds its own oldest, before it fills the strangers' places | half of the places that are kept for strangers stay with those who have had their handshake |
| Strangers have 16,384 places | a storm that the gateway has room for turns nobody out |
| No session tickets | they resumed only the last 256 sessions, at the same gateway |
| AES-128 with SHA-256 is preferred | SHA-384 was 9% of a storm's samples. It did not show in the time: 7.6 s of CPU before and after |
| The signing threads have niceness 5 | six busy threads shared two cores equally. With ECDSA, connected gates' p99 went from 172 ms to 77, in one run each |

The first three were one build, and ended the storm in 8.8 s with RSA and 3.7 with ECDSA. [Sizing](../../docs/sizing.md#a-million-gates) has the later runs.

We also thought of a door that stops accepting while the line is long. The kernel's backlog is then the line, oldest first, which is the design that collapsed.

**The aim of 10 s with RSA is missed without IFMA,** at 12.7 to 15.3 s. There RSA adds about 1.2 ms to each gate, and 16,000 of those are 9.6 s of two cores by themselves. With IFMA it took 8.5 to 10.7 s.
ECDSA took 3.3, 5.2 and 3.4 s on the quiet machine, against an aim of 4. The slow run used hardly more CPU, so probably a few gates reached their 3 s and dialled again; that was not traced.

With ECDSA a gate costs about 0.4 ms: the signing threads take 35% of that, the door 23%, its credential 12%, and its fare the rest. ML-KEM, which the gates offer, is kept. Credentials could be verified in batches, and are not.
With 20,000 files a gateway holds 15,958 gates, so the last 342 of the storm replace idle ones.
