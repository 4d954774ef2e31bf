# An overloaded shard with a low `shard_rate` charges riders, and tells nearly all of them `busy` (surge-1)

**Found by** an independent tester of the core, on real processes of `d34f6996`. It is open.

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

**Fix.** None has been tried. A client could judge a block's size against the shard's rate, and followers could bound their queues. `LARGE_BLOCK` is there so that a leader who does little
cannot plead an overload, and that must still hold: see [hedging](../../decisions/hedging.md) and [overload](../../decisions/overload.md).
Or `node.toml` could refuse a rate at which the promise cannot hold.

**Test.** `an_overloaded_shard_with_a_low_rate_gives_receipts_at_that_rate`, in `lab/src/sim/timed/loads.rs`, plays the first two rows. The first passes, and the second is an expected failure.
It counts receipts. That riders are charged meanwhile was measured only on real processes.
