# With a site lost, or on starved hosts, fares are given up as `busy` while no processor is full (K45)

**Found by** the developers, on [21 servers with a site lost](../../measurements/national-fleet.md). K46 is the like on [seven servers](../../measurements/four-sites.md), at 24,000 to 27,000 fares a second a shard, with no fault and no change of leader.

**How it shows** on the virtual clock, with one shard, eight gateways and round trips of 20 ms. Jitter stands for hosts that withhold processor time. Cells are fares given up, one run each.

| Fares a second; mean jitter; fault | As it is | With the limit held at 8,192 | With the attempt |
|---|---|---|---|
| 4,200; 20 ms; the leader and its successor are cut off | 14,390 of 29,424 | 0 | 4,133 |
| the same; two followers are | 12,893 | 0 | 0 |
| 4,200; 5 ms; two are cut off, and a third syncs in 100 ms | 17,024 | 0 | 12,275 |
| 12,000; 18 ms; none (K46) | 5,567 of 83,831 | 0 | 13,926 |
| One full processor: p99 of those served, ms | 253 | 3,127 | 341 |
| Links of 40 Mbit/s that are full: the same | 2,423 | 4,987 | 4,932 |

**Cause.** The pacer shrinks what is in flight until a round takes 50 ms beyond the network's least delay. A round that is slow for another reason never gets there, so the limit falls to 512 entries.
With rounds of a quarter of a second that is 2,000 fares a second, and the leader truly is overloaded. With two seats gone, each round waits for the slowest of five. The middle column confirms it.
It is not the cause of surge-1. That the fleets met just this is inferred: their runs kept no trace of the limit. K46's rate was also within a tenth or two of `shard_rate`, before slices are counted.

**What was tried,** three times: aiming at a multiple of what a round takes while little is in flight. The first two did so only while the leader's own ballots did not queue. That changed little, since those queue
as much under jitter (3 to 8 ms) as on a full processor (3 to 5). [The third](K45-attempt.patch) did so always, and is the last column. It mends some rows, worsens one, and breaks the bound for a full processor.
On full links its fares outlast their callers' 5 s, so riders are charged without receipts. A fix must learn how a round's time *changes* with its load, through noise of the same size.

**What is mended.** Followers took 3 s to count a silent peer as gone, and gave a view's opening no time for slow peers. The first and third rows had 5 and 6 changes of view, and now have 3 and 4, of which two are needed.
No run took 15 s to change its leader, as one shard of the fleet did (N4). With two seats gone that takes all five others, so one starved server would explain it.

**Test.** `no_fare_is_given_up_when_a_site_is_lost_and_the_other_five_answer_unevenly`, in `lab/src/sim/timed/slowness.rs`, passes with 2 ms of jitter, and is an expected failure with 20.

## The ending

Mended by [one controller](../../decisions/one-controller.md). Before a deep cut stands, the leader times two light blocks, and so learns whether the delay is its load's. The test is an ordinary one, and `lab/src/sim/timed/windows.rs` has the other rows.
