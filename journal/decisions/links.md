# Links, and the node's loop

At rush hour most wake-ups carry one small message, so the cost of a turn matters more than the cost of a byte.

## No task for a link

The usual shape is a reading and a writing task for each connection, with channels to the core. We did not build it:
it copies each frame into a channel, leaves fairness to the scheduler, and cannot tell when a turn's output is
complete. Instead one value, `Links`, owns all open connections and drives rustls itself. Each socket's waker puts its
number on a list, frames go from the decrypted buffer to the owner's closure, and a flush is one write a link. Only
handshakes are tasks.

`crates/net/examples/echo.rs`, on loopback, three runs on a busy 32-core virtual machine. A round trip is two turns.

| A burst of | Round trip, p50 | CPU for one turn, user + system |
|---|---|---|
| 1 frame of 150 bytes | 71 to 72 µs | 6 + 23 µs |
| 100 such frames | 97 to 105 µs | 18 + 27 µs |
| 1 frame of 10 KB | 80 to 92 µs | 11 + 25 µs |

Under `strace`, 10,000 turns made 10,012 `epoll_wait`, 10,008 `recvfrom` and 10,004 `sendto` calls, with one frame a
turn or a hundred. A further small frame costs about 0.16 µs and a further turn 29 µs, most of it in the kernel. What
is left to gain is in sending fewer messages, not in this crate.

A process's first link takes 30 to 37 ms. `perf` shows where: aws-lc gathering jitter entropy, once. It matters only
to a command that pays one fare and exits, and was left alone.

## Saying why a link is refused

TLS could refuse an unknown key or, through ALPN, another version, but the dialler would learn only an alert's number.
So TLS proves the keys and no more, and then each side sends 28 bytes: version, network, and a role or a verdict. That
is one more round trip for a new link, which a client can spend ahead of need.

## Dead links

Pings of our own would wake an idle process for each of its links. The kernel's keep-alive and `TCP_USER_TIMEOUT` do
not. With the interface taken down under a busy link, the link failed after 4.6 s (one run). Agreement does not wait
for that: it has its own heartbeats.

## The timer

Tokio's timers round up to whole milliseconds, and an idle shard paces its blocks more finely than that. Seven nodes in
one process, one client paying 300 fares in a row, median wait in ms, three alternating runs on a busy machine:

| | Back to back | 10 ms apart |
|---|---|---|
| tokio's timer | 4.2, 4.3, 5.5 | 2.4, 2.8, 2.9 |
| `timerfd` | 2.9, 3.3, 5.8 | 2.3, 2.7, 2.8 |

That is about a millisecond in two runs of three when a fare has to wait for the pace, and nothing otherwise. The node
uses `timerfd` on Linux, at the price of one `unsafe` call and a system call when a near deadline changes.
