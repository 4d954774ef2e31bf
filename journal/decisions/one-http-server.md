# One HTTP server, and what a connection costs

**The problem.** A gateway had two HTTP servers on its public port: [a loop of our own](paying-side.md) for plain requests, and hyper for the rest. An idle TLS connection took 21 to 25 KB, against an aim of 12.
The aim for a fare's CPU was a half. **Memory is met, at 10.5 KB. CPU is not: this work left it where it was.**

Hyper has since made way for [a loop of our own](cheap-fares-at-the-gateway.md#the-server), which serves every request.

## Hyper, only while a request is under way

Hyper allocates 16 KB of buffers for a connection, and cannot give them back. But it can hand the socket back, with what it has not parsed. So an idle connection is a small task that waits for bytes, and each request gets a new hyper.

Hyper does not say when it is idle. `server/progress.rs` tells from three things: the request's body was read to its end, the answer's body was dropped, and the socket was flushed after that.
If a body was not read to its end, hyper keeps the connection for good, since only it knows where the next request begins. So nothing but hyper frames a request.

| Options | |
|---|---|
| Keep both servers | the least CPU. But any unusual request left a connection with hyper's buffers for good, and two parsers must agree |
| Our own loop for everything | as quick, and one server. We would own chunks, `Expect`, HTTP/1.0 and streams on a public port. Not built |
| Hyper for a connection's life | one server, and its buffers for every gate. Not built |
| Hyper for each request | **chosen**, at a tenth of a gateway's CPU, which is 2% of a fare's whole cost |

## Each change by itself

`front_bench`, with gateways of one core side by side on eight cores of a crowded Zen 5, and a credential for each of 2,000 gates. Only differences within a column mean anything.

| µs a fare | 3,000 a second, two rounds | 4,000 a second, three rounds | Gain |
|---|---|---|---|
| two servers | 119, 109 | 106, 108, 103 | |
| hyper for each request | 136, 124 | | -14% |
| connections are ordered only when one must go; AES-128 | 129, 118 | 117, 118, 113 | 5% |
| `Prefer: return=minimal` | | 110, 109, 108 | 6% |
| turns of 2 ms in place of 1 (not kept) | | 98, 100, 100 | 9%, for 2 ms more of wait |

Then in turn on a quiet EPYC without IFMA, three runs each, with the limits' tables hashed by foldhash too:

| µs a fare | Two servers | Now |
|---|---|---|
| one core, 5,000 a second | 116, 122, 121 | 123, 129, 126 |
| four cores, 20,000 | 109, 115, 113 | 114, 117, 117 |
| four cores, 40,000 | 91, 99, 95 | 96, 95, 95 |
| eight cores, 75,000 | | 98, 98, 99 |

So a gate that does not send `Prefer` costs about a tenth more than it did. Eight cores do twice the work of four at the same cost a fare, so no shared lock binds yet.

**Ordering lazily.** Each request took the lock of all connections twice, and moved its connection in two B-trees. Now it writes its time into its own connection. Whoever must turn one out takes the oldest entry, and files it anew if it has been used since.
The order is the same as before.

## Why not half

Shares of 8,253 samples of the two servers, at 5,000 a second on one core:

| kernel | signatures | tokio | TLS | JSON | session | limits | places | allocation | copies | hashes | HTTP | credentials | other |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 34 | 13 | 10 | 8 | 6 | 6 | 4 | 4 | 3 | 3 | 2 | 2 | 1 | 5 |

The kernel, the signatures and the session are already over half, and no function of ours has 2%. We had hoped that a new hyper in warm memory would be as cheap as our loop. It is not, probably because its state is cold again when the receipt comes.
The roofline of 16 µs supposes warm caches and no wake-ups. A gate taps every few seconds, so its socket, its TLS keys and its task are always cold. Longer turns are the one large lever that we found, and the rider pays for them.

Not built: rustls's unbuffered interface, which would save 4 KB more for each connection and a copy; kernel TLS, which this kernel lacks; and io_uring, since entering the kernel is a small part of a write.

## Memory

| KB a gate, 15,000 on one gateway | |
|---|---|
| before | 21.4 |
| now | 12.4 |
| now, counted from after the gateway's first 2,000 fares | 10.8 |
| the same, 100,000 on seven | 10.3 to 10.5 |

The first two rows include about 25 MB that a gateway takes once, as it begins to serve. With 10,000 gates that made 13.6 KB, which is how we saw it. 4 KB of each connection is rustls's read buffer.
