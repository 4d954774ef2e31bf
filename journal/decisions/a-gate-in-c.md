# A gate in C

**The problem.** Real gates are written in C, Go and Java. A gate in Go, written from `formats.md`, took 181 lines. After one `admin replace` it charged a rider and stayed shut, since it did not follow committees.
So `sdk/c` puts a header over the Rust gate, and has no rule of fares but the 5 s for `sign`.

## Choices

The losing options were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who opens the barrier | a callback, as in Rust | the caller, after `RL_PAID`: the fare would be forgotten by then, so a jam or a kill would keep money for no ride |
| The handle | a number in a table, so a second close, or a tap beside a close, is an error | a pointer, which makes both a use after free |
| A callback's success | 1 | 0, as is usual in C: JNA returns 0 for a callback that throws |
| Errors' text | the caller's buffer | a thread's last error: a goroutine changes threads between two calls |
| Refunds | a thread of the library's | a fourth function, which a caller could forget |
| Where callbacks run | on the thread that taps, so they cannot be interrupted. A late signature is dropped, and other taps get `RL_BUSY` after 5 s | on another thread, with a timeout: the callback would outlive its `context` |
| The header | written by cbindgen, and compared by `make lint` | cbindgen as a build dependency, which every build would pay for |
| Java | JNA, which runs on Java 17 | the foreign function API, which needs 22 |

- `--release` aborts on a panic, so the library has the Python SDK's profile, and one that is built to abort refuses to open a gate. The test makes a real panic, by failing one `clock_gettime`.
- A Rust program ignores SIGPIPE, and a C program does not. So only the log's thread writes to standard error, with all signals masked.
- Java's copy of the structs is written by hand. Only the tests that run it would notice a change.

## What a tap costs

`front_bench --wallets 20000 --shards 1 taps --rtt-ms N --pause-s 2 --taps 8 --earlier-taps 50`, with a `--gate` for each example. Each run has 48 taps of each, side by side, on eight cores of a machine
whose disk was busy with builds. The Rust gate had the profile `measure`. Milliseconds, from the line of input to `open`:

| | Medians, no delay | Longest | Medians, 40 ms away | Longest | Longest with a gateway lost |
|---|---|---|---|---|---|
| A bare request | 5.0, 5.3, 2.5 | 144 | 45.9, 43.2, 42.8 | 81 | |
| Rust | 8.2, 9.2, 3.9 | 198 | 49.2, 44.8, 44.4 | 55 | 204 |
| C | 9.0, 9.2, 4.0 | 166 | 49.0, 44.9, 44.4 | 54 | 203 |
| Go | 8.2, 8.4, 3.9 | 146 | 48.7, 44.9, 44.3 | 62 | 207 |
| Java | 12.7, 12.7, 7.4 | 230 | 53.3, 48.6, 47.9 | 91 | 258 |

The longest waits without delay are all of the second run, in which one sync took 82 ms. Three more runs ended in a panic of the benchmark while the disk was full, and were made again.
The boundary costs less than these runs can show. Java's extra 3.5 to 4.5 ms are mostly its demo card: the JDK alone takes 2.6 ms for a key and a signature.

## What the tests cost

The C example passes all 74 tests of `cases.test.ts`, which runs six at once for each language, as before. It takes 147 s. The random faults of `gate.test.ts` also run with C, Go and Java, beside the first run.
On a fresh machine, cbindgen takes 28 s, the tools 39 to 47 s, and the examples 11 s, all beside the Rust tests' build. conda-forge's Java did not trust the machine's added authority, so Maven is given the system's list.

Valgrind 3.27 finds no bad access and no definite leak in the six stories of `calls.c`. Debian's 3.19 stops at an AVX instruction of `lanes`.

## The trial

A tester who wrote none of it drove it for 30 minutes, from the header alone. There were 328 kills of gates, lost gateways and leaders, a replaced validator, a stopped network and a full disk.
Of 47,543 paid fares, 47,471 had a ride and 72 were refunded. One opened twice, since its gate was killed just after `open`, which the rules allow.

| Found | Now |
|---|---|
| A hold with nine payees made every tap `invalid`, in the Rust gate too | refused when the gate opens |
| Another network's genesis gave `unknown` for ever, and the log did not say why | the log names the genesis. It stays `unknown`, since a lying gateway looks the same |
| An account with a changed key could not tap without a card | still so, as in Rust. The header says it |
| `rl_gate_open` from a callback left `*gate` as it was | it is 0 |
| A line end after an address was "a typo"; two messages misled; the examples read `-5` as a fare | mended |
