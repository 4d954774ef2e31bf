# The edge under faults

A check of the gates and the gateway from their manuals, by someone who wrote neither. It ran on real processes, in debug builds, on 32 cores with a load average of 120 to 530.
So it shows what is right or wrong, and **says little of waits**.

## The set-up

Two shards and governance, a standby, an archive, two gateways over HTTPS, and a refund service. Two to sixteen example gates, in Rust and TypeScript, had riders come one after another.
Each rider had a wallet of its own. After `unknown` half tapped again there, a fifth went to another gate, and the rest left. Some gates went through a relay that recorded every request and answer, and could falsify or delay receipts.
A flood offered three to four times the shards' rate, which was set to 200.

| Run | What happened in it | Taps | Riders wrongly charged |
|---|---|---|---|
| Faults, twice | each gateway killed; one paused, and both; one lying, and both; leaders killed; a shard stalled while a gateway and the refund service were killed; floods, one with a gateway killed; a validator replaced; buckets moved; governance paused; gates killed | 4,183 and 3,985 | 0 |
| A roll from `054f3004` | old and new gates on old gateways; then the archive, each gateway, a flood, the validators seat by seat, `admin upgrade`, and all gateways paused | 2,658 | 0 |
| nginx and haproxy, as shipped | each gateway stopped; one killed; one paused; a flood; the proxies restarted | 1,876 | 0 |
| Old folders | old gates that owed four rides were killed, the network was upgraded, and new gates opened their folders; a flood | 95 | 0 |
| Going home | a gateway paused, killed, and late by 600 ms | 3,504 | 0 |

In the first run of faults and behind the proxies, the old Rust gate opened for nobody, since it does not trust a private certificate. It had plain HTTP in the others. That first run had no new Rust gate.

## The promises

| Promise | How it was checked | Found |
|---|---|---|
| A gate opens only on a verified receipt | each of 2,217 openings of new gates behind the relay, against its record. 211 answers were another fare's receipt, had a bit flipped, or had none | every opening followed a true receipt |
| A rider pays once for each ride, and for nothing else | once the gates' folders were empty, each balance against that rider's openings; then `audit` | exact, also for gates that were killed |
| A shed fare is `unknown`, and is settled later | the same balances | exact. Every unused fare ended as expired or refunded |
| `busy` with `Retry-After` ends the tap | 21 shed taps in the record | none sent its fare again |
| No gate hangs | with both gateways paused | a tap ends after 2.0 s, where the manual said one |
| | 25 recorded taps of over 2.1 s | 23 had spent over a second before their first request, so on the busy disk or processors |
| No gate is left on a dead gateway | one of two killed or paused | no tap of a gate with a spare failed |
| A gateway that cannot be reached is asked again within 15 s | killed for 2 s | **not so**; see below |
| An unchanged directory is not sent | the record | under 2 KB, and 5 KB when it has changed or the gateway is old. Gates followed a replacement and a move without a failed tap |
| A roll costs no fare | 810 taps while validators rolled and the rules changed; 561 while gateways did | all opened |
| Programs of `054f3004` go on | its gates, also while fares were shed; its `history` and `statement` | they do. Its TypeScript SDK refuses the genesis of a network that *began* with rules 8, and says why |
| Ordinary HTTP works | 34 kinds of request: chunked, pipelined, `Expect`, `HEAD`, HTTP/1.0, errors, bodies and heads that are too large | the same statuses and closings as `054f3004`. **nginx said 502** to a body of 900 KB |

## What was mended

**All of a gateway's gates went home at once.** Any receipt made a gateway well, even that of a fare which the spare had long settled. A gateway that wakes gives each of its gates one.
For the same reason, a gateway that was always late was asked first again and again. Now only the first answer of a race counts, or the directory.

**A gateway that failed a rider was not asked again for up to a minute.** Only a failed request for news shortened the wait for the next. So the first mend alone would have kept gates on a far spare for that long.

| Four gates in each language | Before | After |
|---|---|---|
| The first fare at home, after a pause of 1.5 s | 0.1 to 0.4 s later | 0.3 to 9.8 s |
| The same, after a kill and a restart | 10 to 21 s | 0.5 to 11 s |
| Taps of over 150 ms, while home is 600 ms late | 141 of 328 | 23 of 369 |

The price: a gate whose spare wins a race by chance, as when a leader changes, stays there for up to 15 s. The lab's gates follow the same rule.

**nginx passed on a body that was too large.** The gateway answered 413 and hung up, and nginx made that 502, which clients retry. It now refuses over 64 KB itself. haproxy passes the 413 on, or hangs up in mid-body.

**curl never saw the 413 for a body of 3 MB.** The gateway said `100 Continue`, and then hung up on the upload. It now refuses at once. A caller without `Expect` is still read up to the limit, since an earlier close could reset its answer.

After these mends the run of faults was played once more, on a calmer machine. Of 5,454 taps, none charged a rider wrongly. All 2,096 recorded openings followed a true receipt, beside 298 false ones.
With one gateway killed or paused, every gate with a spare opened, within 201 ms.

## The waits when a gateway returns

[The guess](../decisions/the-whole-path.md#with-a-spare-that-is-kept-connected) was that the rush home causes the waits of over 500 ms. The rush is real and is gone, but **it is not shown to be that cause.**
The lab ran with a trace of each slow request: two shards, 8,000 fares a second, four gateways of 2,000 gates, and a site cut off for 6 s. That was on eight quiet cores, once with each rule.

| | Before | After |
|---|---|---|
| p99; the longest wait, ms | 240; 391 | 241; 466 |
| Requests of over 150 ms in the second of the return; the longest | 640; 280 | about 230; 245 |

- In both, the longest wait came with the loss. At this size the fault did not show. The second run had 788 more such requests 2.5 s after the return, most in other sites, and none over 209 ms.
- At the return, the slow requests were not those of gates that had gone home. They were at the spares and in other sites, so the shards or the host were slow, as the validators came back.
- A run on a starved host showed a loop that may matter more. Once waits pass 150 ms every fare is sent twice. A gate whose last loser is still under way needs a new connection for that, so handshakes join in.
  The lab's gates meet it sooner than real ones, since each has a rider every 0.4 s.

The case `site-lost` of the scorecard, on a quiet machine, would settle it.

## Tests that were changed, read again

| Change | Verdict |
|---|---|
| The gateway's own parser's three tests, for `connection_tests.rs` | Weaker: no read with a body, `Expect`, `Upgrade`, HTTP/1.0, or length in doubt. Two tests now have those, cut at every byte |
| The two tests of the gateway's queue, for those in `client/tests/shell.rs` | Weaker: they had a plain client's options, and not the call that a gateway makes. Both now have a gateway's options, and the test of the patience makes that call |
| Filling a shard's places one client at a time | As strict. It demands all answers to the first 60 clients, where any 420 answers did before |
| Orders dated 1, derived keys in a gap, the rolled upgrade's codes, the SDK's upgraded office | As strict for the new rules. Each case that left has a test of its refusal |
| A new order of an account with old ones has an archive; a till's return in a shard that the archive lacks | Looser, as the promises now are. Both are in the manual |

Not run: the Python SDK of `054f3004`, and cards and holds at gates. `curl --http1.0` fails over TLS, where only HTTP/1.1 is offered, as before.
The flood's client had 30 and 179 connections reset in two runs with no kill. It was starved for longer than a handshake may take, but that was not traced.
