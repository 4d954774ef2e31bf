# Twenty-one servers and 300,000,000 wallets

**The question.** Does the rate grow with the machines, at 300,000,000 wallets? With 48 shards in four sites 20 ms apart, through gateways, and gates that verify every receipt:
do 100,000 and 200,000 fares a second keep a p99 of 100 ms, and is the highest rate at a p99 of 200 ms 500,000, or 90% of [seven servers'](four-sites.md) 27,400 for each?
And with the new pacer, does rush hour keep a p99 of 55 ms, and no fare wait over 300 when a site is lost and returns?

**Why one machine cannot answer it.** The validators need 210 GB, and about 50 cores at the highest rate. The gates and gateways need 90 more. One machine of 32 cores is full at 60,000 a second.

**The smallest fleet that can.** 500,000 a second at 24,700 for each takes 21 servers of eight cores. Nine more play the gates and run the gateways up to 200,000 a second,
and more of those join only for the highest rate. One makes the network before the others start, and checks each run during the next.

## The answer

**The promises hold at this size, and every target is missed. These runs do not show that the rate grows with the machines.**
All three passed the checker and its closing audit, with 34,800,000 fares. The machines' hosts withheld so much processor time that the runs cannot say what quiet ones would do.

Cells give p50 / p99 in ms, and after a semicolon the fares that gates gave up. "Never" is over 1% of those.

| Fares a second | Target | 1: nine load machines | 2: 21 | 3: 21 |
|---|---|---|---|---|
| 60,000, 2 to 20 s | p99 55 | 87 / 922; 46 | 92 / 247 | 100 / 317 |
| 100,000, to 35 s | p99 100 | 99 / 2,475; 10,171 | 103 / 303 | 105 / 506 |
| 200,000, to 50 s | p99 100 | 284 / never; 60,909 | 119 / 731; 3,615 | 129 / never; 36,937 |
| 60,000, 58 to 63 s: a site is lost at 60 | no fare over 300 | 96 / never; 6,454 | 100 / 440 | 110 / 435 |
| 63 to 73 s | and p99 75 | 122 / never; 14,381 | 100 / 2,234 | 107 / 2,550 |
| 73 to 93 s: it is back at 75 | | 96 / never; 26,056 | 104 / 1,313; 10 | 109 / 1,383 |
| the longest wait from 63 to 73 s | 300 | never | 6,129 | 7,007 |
| 300,000, 95 to 99 s | | not run | 278 / never; 107,033 | 244 / never; 105,669 |
| 400,000, to 103 s | | not run | 549 / never; 281,097 | 581 / never; 300,956 |
| 500,000, to 107 s | p99 200 | not run | 833 / never; 344,562 | 987 / never; 420,159 |
| made final in a second, in that last step | | | 350,000 | 336,000 |
| view changes | | 84 | 84 | 114 |

No step kept a p99 of 200, so there is no rate for each server to set beside the 27,400. The lost site had five servers, and in runs 2 and 3 six load machines, whose gates its rows leave out.

## The machines

They are of [the same kind as before](four-sites.md#the-machines). `ridgeline` is the release build of `d81b0dd4`, which has the new pacer and none of the later changes to timeouts. The lab also had the changes of `cf0a022b`.

    python3 -m fleet prepare run --shards 48 --wallets-per-shard 6250000
    python3 -m fleet play run 1250:20 2084:15 4167:15 1250:45 6250:4 8334:4 10417:4 --start-in 70

| Cores, at 60,000 a second | 1 | 2 | 3 |
|---|---|---|---|
| of all servers and load machines | 240 | 336 | 336 |
| busy | 94 | 116 | 113 |
| **wanted, and withheld by their hosts (steal)** | **50** | **78** | **83** |
| withheld from the worst server | 4.8 | 4.4 | 4.3 |

After run 1 we replaced the worst server and the worst load machine, which had each lost five cores throughout. Others then did as badly. All of it took 160 core-hours.

## What bound each row

**Healthy, up to 200,000: most likely the hosts.** At 200,000 in runs 2 and 3 a server had 3.9 of its eight cores busy, 2.5 of them with validators, which is 265 µs a fare. No validator used over 0.37 of a core.
At 60,000 a server waited for 1.8 cores while it used 2.9, and only two thirds of the fares took the fast path, which needs all seven servers of a shard.
In run 1 the starved load machine's gates had a p99 of 1,433, and the other eight's 191 to 273. In runs 2 and 3 the best load machine's had 211 and 246, so the rest arises among the servers.
No run had quiet hosts, so this does not clear the code. In particular, we did not measure what the new pacer makes of such jitter.

**A lost site: not traced.** Most shards are then left with five seats, and need every one, so the worst server sets their pace. Governance marked 15, 1 and 4 shards as stalled during the runs.
All 15 of run 1 were among the 16 shards of one server, from which its host withheld 3.4 cores.
The first snapshots began at about 50 s, and were being written during the loss. Either may explain waits of seconds, but so might a fault of ours: the seven servers' longest was 531 ms.
In run 2, one follower of shard 20 suspected its leader at 60.4 s, and the others followed only at 75.6, once the site was back. Start there.

**Above 200,000: the gateways' limit, through the long waits.** One token may have 4,096 fares under way, and all the gates of a load machine share one. Nearly all fares that were given up were refused as busy, and the gateways' only warning names that limit.
At 500,000 a second it is reached when the mean wait is 172 ms. Servers then had 4.9 cores busy, and the busiest 6.3. We should have given the gates more tokens,
and run these steps before the site was lost. So 350,000 is only a floor under what the validators can do.

## What was changed for it

| Problem | Change | Gain |
|---|---|---|
| One observer fell behind above 165,000 a second | each part observes and audits its own shards | 8,300,000 closing balances took nine machines about 19 s |
| An access key has 64 connections to a validator | each load machine has keys of its own | 21 gateways ran |
| Making the network took 7 min 49 s | openings are kept, and servers pass them on | 21 servers had theirs in 63 s; two more networks took a minute together |
| The checker would derive 300,000,000 keys again, which took `init` 7 minutes | `merge --openings` reads the files, and holds them to the genesis's sums and to 100,000 derived wallets | 84 to 123 s for the whole check. It trusts `init` with the other balances |
| `deploy` spread only the first leaders | `spread_successors` evens out every seat | the most committees of 49 that one of 21 hosts leads in one view fell from 11 to 3; of 9 on seven hosts, from 8 to 2 |

A topology must ask for `spread_successors`, since it would reorder the seats of a network that exists. Only a test has run it: the benchmark seats validators with its own script, which spreads them too.

**Leaders piled up all the same.** At 2 s of the load one server led 6 to 8 committees, and at 93 s 7 to 11, while 5 to 8 servers led none. We suppose that this is because shards change view
different numbers of times, which no order of seats can even out. At 500,000 one server sent 1,664 Mbit/s and another 29. Nothing hands a shard back.
