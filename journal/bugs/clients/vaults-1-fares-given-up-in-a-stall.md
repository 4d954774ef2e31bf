# At a low `shard_rate`, fares are given up as `busy` in and after a stall (vaults-1)

**Found by** an independent tester of the fix of [surge-1](surge-1-an-overload-at-a-low-rate.md), which caused it.

**How it showed.** At 60% of a rate of 600, a stall of 3 s had 51 to 440 fares given up after a second, though their callers would wait for 20 (P122). On the virtual clock, 18 of 24 such runs gave some up, at rates from 200 to 2,000. None had before.

**Causes, and their fixes.**

- On a near network, blocks of five fares filled the rate with their headers. So followers said `busy` just as the stall began. Saturation now needs a large block too.
- The followers' word ended fares whenever the leader sent no receipts. After a stall, the first receipts are all of fares that went to the followers, and those were not counted. Every receipt now counts, and the word alone ends a fare only after 2 s without one.
- A slow catch-up could look like an overload for two seconds, above all just after a new leader's burst. Now the client's open fares must be at their peak, and the shortfall must be over twice the root of what it offered.
- By reading, the followers' word can come just before the first receipt after a stall. It must then last a second. This was added for real runs that still failed, but those turned out to use a stale build.

The tester's case now gives up no fare in six stalls.

**A mistake on the way.** Leaving small blocks' headers out of the count made a true overload take 2 s longer to show.

**What was left** (vaults-x1). Of 48 runs, two still gave fares up. Both had a rate of 200 and twelve gateways of ten fares a second. Some of those do fall behind for seconds, while the shard as a whole catches up.
A client that has had no receipt for 2 s now asks for a shortfall of four roots, for twice as long as that stall, and at most 40 s. A true overload just after a stall so takes a small client longer to see.

**Tests.** `nor_are_they_at_a_low_rate`, whose four cases each gave fares up before the fix. `nor_by_gateways_that_each_offer_ten_fares_a_second` was the expected failure.
