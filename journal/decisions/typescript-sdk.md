# The TypeScript SDK: its speed, its gate and its back office

## The problem

The SDK took 10 to 22 ms to verify a receipt, knew only transfers, and could not list history. The console had its own copy of the gate's
rules, without the daily limit on rides in doubt. The aims were 2 ms a receipt by ZIP-215, and 1,000 verified payments a second, with
`verifyReceipt` and `Wallet.sign` still synchronous.

## Verifying

| Option | |
|---|---|
| The JavaScript library alone | 15 ms a receipt |
| A verifier in WebAssembly | not tried. It needs Rust to build the package, and the console's content security policy would have to allow it |
| The platform's Ed25519 alone | wrong. Of our 223 signatures that ZIP-215 accepts, most with odd points, Chromium accepts 22. One validator could then spoil every fast certificate |
| **The platform first, and the library for whatever it refuses** | chosen |

The platform checks `S < L`, and that `[S]B - [k]A` encodes to `R`. Multiplying that by 8 gives ZIP-215's equation, so its yes is safe. The tests put 433 signatures to Node's two
interfaces and to Chromium: the shared verdicts, the 196 pairs of small order, and those again with `S = L`. None accepted a bad one. Firefox, Safari, Deno and Bun were not tried.
A validator that signs with odd points costs a client about 2 ms a block.

## A thousand a second

Measured by `sdk/typescript/test/speed.ts`: one process signs, sends and verifies fares of 1,000 payers, on four cores of a 2.8 GHz Xeon that it shared with
the gateway and the 35 validators of four shards and governance. The machine's load was about 85 on its other 28 cores, and **the same build ranged from 852 to 1,366 a second**.
Each figure is one run, and each row adds to the one before. So only large steps mean anything.

| Step | Fares a second | µs of CPU each | Fares a block |
|---|---|---|---|
| Before, with 128 under way | 37 | 28,466 | 1.2 |
| Node's Ed25519, and verdicts remembered | 232 | 4,623 | 2.1 |
| Addresses remembered | 243 | 4,328 | 1.6 |
| Certificates checked by WebCrypto, off the thread (under the profiler) | 249 | 5,132 | 2.4 |
| Waves, and 256 under way | 283 | 4,566 | 8 |
| `node:http` in place of `fetch` | 509 | 2,361 | 12 |
| One buffer for encoding; a committee's hash remembered; no check of a signature just made | 738 | 1,755 | 12 |
| Node's SHA-256 | 852, 1,366 | 1,390, 905 | 14, 17 |
| Verdicts kept by digest, and fewer strings and arrays | 1,111, 1,483 | 1,111, 796 | 15, 18 |

Wrong guesses:

- **That signatures were the whole cost.** With them native, `fetch`, its streams and their garbage were the largest part, and hashing took 0.6 ms a fare. Over half of that was the same committee, again and again.
- **That 128 fares under way would share blocks.** A client that is short of CPU sends one fare for each answer, so each gets a block of its own, which makes the client slower still. Waves end that.
- **That WebCrypto's threads would be a large gain.** Handing a signature over took 0.1 to 0.3 ms of the caller's thread on these crowded cores, about as much as verifying it. It stays because it is the only native Ed25519 in a browser.

Only batches leave `fetch`. Single calls keep it, since programs replace it for proxies and tests.

A payout of 100,000 lines to different payees took 31 s to prepare and 146 s to run, before a debug build on the loaded cores. `runPayout` then checked each payee's key twice, and now
does once. A second run, with that and the table's last row, took 18 s and 90 s. The payer's statement then took 1.7 s, and its feed 3.2 s.

## The gate

The rules stand on a small store of named values. Node's is a folder, and the console's is IndexedDB, with a Web Lock so that tabs take turns.

Node has no `flock`. A file with a process id outlives a power cut and misleads across containers, a lock that goes stale by time is stolen from a paused gate, and a native
addon needs a build for each gate's processor. So the gate hands the folder's descriptor to the program `flock`. The lock stays with that descriptor, ends with the process, and is the Rust gate's lock too.

## The archive's read token

The client used to take no token from a gateway. But a list has no proof, so only the gateway's token can make later reads include it (Q2), and a refund relies on that between its two lists.
The client now merges it. A false one delays that client's reads for as long as it keeps the token, and cannot make one wrong.
