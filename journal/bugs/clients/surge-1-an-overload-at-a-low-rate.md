# An overloaded shard with a low `shard_rate` charges riders, and tells nearly all of them `busy` (surge-1)

**Found by** an independent tester of the core, on real processes of `d34f6996`.

**What it takes.** No fault. A `shard_rate` that is accepted, but far below the default, and several times that load for 10 s.

**How it shows.** Money moves, and next to no gate opens. No answer is false: the outcome is unknown, and a later resend would find the receipt.
`docs/guarantees.md` promises 90% of the rate within 200 ms at p99, and `busy` at once when the overload is a second old (P96).

The tester started `--shards 1 --wallets 10000 --policy paused=true` with `shard_rate = 400`, and one gateway on one core, with the default `wait_ms` of 5 s.
Fares to one merchant, each valid for 60 s, were posted on schedule for 24 s. Over the last 14 s, the receipts were compared with the growth of the merchant's balance.

| Offered a second | Receipts a second | Their p99 | Charged a second |
|---|---|---|---|
| 240 | 239 | 60 ms | 239 |
| 2,000 | 29 | 5.1 s | 278 |

`busy` took the whole 5 s. Three earlier runs each had stretches of 4 to 16 s with next to no receipts. After the load fell to 60 or 70% of the rate, `busy` went on for 14 s or more, and for 20 s.
At a rate of 1,500 and three times that load, most who were charged got receipts, at a p99 of 0.9 to 2.5 s. That machine could not overload the default rate.

The virtual clock shows it too. These are single runs of this command:

```sh
ridgeline-lab virtual --shards 1 --gateways 1 --set shard_rate=400 --rate 2000 --wallets 10000 --merchants 500 \
  --rtt-ms 20 --busy-patience-ms 0 --patience-ms 5000 --seconds 14 --from-ms 10000 --json
```

| `shard_rate` | Offered a second | Receipts a second | p99 of those served, in ms | p99 of those given up, in ms | View changes |
|---|---|---|---|---|---|
| 400 | 240 | 249 | 85 | none | 0 |
| 400 | 2,000 | 0.5 | 4,999 | 5,000 | 0 |
| 1,000 | 5,000 | 0.25 | 5,000 | 5,000 | 0 |
| 1,500 | 7,500 | 0 | none | 5,000 | 3 |
| 2,000 | 10,000 | 0.5 | 5,000 | 5,000 | 0 |
| 3,000 | 15,000 | 3,050 | 356 | 23 | 1 |
| 5,000 | 10,000 | 4,813 | 170 | 21 | 0 |

**Cause, by reading.** A client believes in an overload only after a block of 64 records (`LARGE_BLOCK`, in `flow/src/service.rs`). A throttled leader makes a block every 25 ms
(`THROTTLED_INTERVAL`, in `validator/src/intake.rs`), so below about 2,700 a second its blocks are seldom that large. The step between 2,000 and 3,000 above fits that.
The gateway then keeps every fare, resends it, and hedges it. Followers queue without the leader's limit (`has_room`, in `validator/src/mempool/mod.rs`), keep a fare for 10 s,
and what they forward goes first. So the rate is spent on fares whose callers have left.

The virtual clock confirmed that, and showed four more constants that assume a high rate:

- A leader's queue held at least 128 fares, which is 320 ms at a rate of 400. A burst had no bound at all, so a new leader took all 10,000 that a client had pending: 25 s of work.
- Each block of ten fares paid four entries for its header, so only 71% of the rate was left.
- A forwarded fare had 120 ms, though the rate alone could hold it longer. At a rate of 100, that changed 143 leaders in 27 s.
- A payer's second fare within 10 ms waited behind riders for the whole overload, unanswered. Its client took it to the followers, at any rate.

**Fix.** Followers see from the blocks that the shard is at its rate (`flow::Saturation`). They then take one fare in 250 ms from each access key, hold the leader to it, and say `busy` to the rest.
A refusal counts as a detour, so a liar that fills its own blocks is deposed as soon as before. Only paid fares count towards saturation, so junk changes nothing.
For a client, three followers' `busy` stands in for the large block. Whether the shard is overloaded or catching up is still decided by its receipts. No message changed.
The queue, a burst, a throttled block and a forwarded fare's deadline are now sized by the rate, and an overloaded leader refuses a busy payer's fare at once.

| Rate 400, from 3 to 30 s, default patience | Receipts a second, before and after | p99 of those served | p99 until `busy` |
|---|---|---|---|
| 2,000 a second, one gateway | 43; 371 | 5,000; 157 | 5,000; 33 |
| 500 a second | 157; 362 | 4,970; 169 | 5,000; 55 |
| 2,000 a second, twelve gateways | 44; 376 | 4,965; 309 | 5,000; 56 |
| 280 a second, from 2 s after an overload | 44; 274 | 4,995; 86 | 5,000; none |

**Not chosen.** A smaller `LARGE_BLOCK`: a censor at rush hour on a slow machine makes blocks of 30 to 60. Blocks of 64 at any rate: they are 170 ms apart at 400, and slices take a varying share.

**Mistakes on the way.** Followers' refusals first deposed a leader at ten times a rate of 5,000. The busy payers' fares above had been getting in through them, and now came back again and again.
And the followers' first word was believed at once, which one burst could bring about. It must now span 250 ms.

**Cost.** A liar that pays itself at the full rate has its `busy` passed on after a second, until it is deposed. A client of `4eb78bfe` does so too while a shard catches up at its full rate, for the fares that it hedges.
A burst of over a second of the rate is cut.

**What is left** (surge-x1). At a rate of 400, twelve gateways have a p99 of about 300 ms: each connection's share of the queue is rounded up, so some fares wait for a second block.
Under 400, headers take over a tenth of the rate: 69 receipts a second at 100. Both only miss a figure.

**Tests.** In `lab/src/sim/timed/loads.rs`: `an_overloaded_shard_with_a_low_rate_gives_receipts_at_that_rate`, which was the expected failure, and `a_shard_with_a_low_rate_pays_every_fare_a_second_after_an_overload`.
`many_gateways_share_an_overloaded_shard_with_a_low_rate` has surge-x1 as an expected failure. `a_leader_that_pays_itself_at_the_shards_rate_…`, in `validator/tests/sieges/starving.rs`, keeps a liar from gaining by it.

**The tester's case, played again:** 380 receipts a second at a p99 of 0.19 s, while 386 riders a second were charged. `busy` took 10 ms at the median.

## The ending

surge-x1 is mended. A connection's share of the queue is now rounded down, so no fare waits for a second block: p99 is 173 ms for 302, at the same rate. Under a rate of 400, headers still take over a tenth of it.
