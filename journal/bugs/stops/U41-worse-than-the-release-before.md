# Three figures were worse than `054f3004`'s (U41)

**Found** by [timing the two builds](../../measurements/closing-figures.md).

## Full links gave up more, and their p99 swung from seed to seed

**Two causes.**

- Before a deep cut of the window stands, the leader times two light rounds. On a full link the second still waited behind receipts: it took 52 ms after a first of 172, where 46 counts as quick. The window took that for distance, doubled, and filled the link again.
- While it times them, it refuses a crowd at once, and then nobody for about 200 ms. Clients took the overload for ended, and their fares queued for two seconds while it was proven again.

**Fix.** The leader goes on timing light rounds while each takes under half as long as the last. And a proven overload outlasts a lull of 400 ms.

| Seeds of 12 with a p99 under 380 ms | Before | After |
|---|---|---|
| the first mend, with the budget of ballots | 6, on `32b0f75c` | 8 |
| the second alone, under one leader | 7 | 12 |

The median seed gives up 10,900 fares with the first mend, and 12,400 on `32b0f75c`. `054f3004` gave up 10,900 to 11,700 in three seeds.
What is left is stops-x50: leaders whose links are full are deposed as slow.

**Tests.** `a_cut_stands_if_light_rounds_are_slow_only_while_a_queue_drains` in `flow/tests/pacer.rs`, and `full_links_keep_a_short_queue_under_one_leader`.

**Cost.** A cut may take one more light round.

## Validators took 1.7 times the CPU in four sites

Partly mended, by [fewer blocks and second rounds](../../decisions/fewer-blocks-on-a-wide-network.md). The rest is the price of blocks that are closer than `054f3004`'s, whose p99 there was five times as long.

## A leader that paused just after a stall cost 353 ms, for 276

That was [mended before `32b0f75c`](../../decisions/pacing-by-the-run-queue.md#a-stall-that-is-over). The table of waits holds it to 230 ms on the virtual clock, with blocks 5 ms apart.
The mend needs sixteen quick ballots after the stall, and those take longer where blocks are further apart.
