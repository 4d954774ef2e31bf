# Offering 60,000 fares a second from the machine that serves them

**Problem.** The load shares 32 cores with 343 validators. Whatever it burns is taken from them, and whenever it is
late, the waits blame the ledger.

**Chosen.** A few threads, each with one client on a runtime of its own and its own shards, so that a block's
certificate (about 180 µs) is verified once. No task per fare. Transfers are signed before the clock starts and only
the 64-byte signatures are kept; at rush hour, deriving the keys and signing took 3 s each. Read tokens are kept only
for clients that the trace shows will read. In the first full-size run the gates cost 27 µs a transfer, the record
included, against 471 µs for the validators. The report always says how late the taps went out.

**What that figure then showed.**

- *A fair scheduler is unfair to gates.* In that run the validators saturated the machine, and 1% of the taps went out
  2.4 s late from threads that were only a third busy: each was one of some 200 runnable threads. The gates now ask
  for a higher priority, which only root gets. It does not help against programs of other login sessions, which Linux
  weighs as groups; so the report also says how many cores other programs took.
- *The lab lost fares by itself.* After such a stall, a thread handed over its whole backlog at once, the client's
  inbox overflowed, and 244,000 requests ended as "too many operations". Bursts now go in pieces.
- *Wrong guess: small pieces.* With 256 taps a piece, 1% of the taps were 25 s late on a crowded machine, since a busy
  client seldom yields the thread. With 16,384 it was 1.4 s, on a machine nearly as crowded.
- *Wrong guess: threads by rate alone.* One thread for 10,000 fares a second was 70% busy with 48 shards, because
  certificates come by the block, not by the fare. The number of threads now counts shards too.

**Faults at once.** Killing through the supervisor waits for each process to be reaped, so the injector signals first
and reaps later: 49 leaders were killed within 1.3 ms, paused within 0.3 ms and isolated within 1.1 ms. Restarting 49
took 250 to 560 ms while the supervisor spawned them one at a time; it no longer does.

**Not tried.** Signing during the run, which would need no memory but one to two cores at rush hour (worked out from
the times above); and passing reads to the thread that owns their shard, to save a certificate each.
