# Twenty-one servers and 300,000,000 wallets

**The question.** Does the rate grow with the machines, at 300,000,000 wallets? With 48 shards in four sites 20 ms apart, through gateways, and gates that verify every receipt:
do 100,000 and 200,000 fares a second keep a p99 of 100 ms, and is the highest rate at a p99 of 200 ms 500,000, or 90% of [seven servers'](four-sites.md) 27,400 for each?
And with the new pacer, does rush hour keep a p99 of 55 ms, and no fare wait over 300 when a site is lost and returns?

**Why one machine cannot answer it.** The validators need 210 GB, and about 50 cores at the highest rate. The gates and gateways need 90 more. One machine of 32 cores is full at 60,000 a second.

**The smallest fleet that can.** 500,000 a second at 24,700 for each takes 21 servers of eight cores. Nine more play the gates and run the gateways up to 200,000 a second,
and more of those join only for the highest rate. One makes the network before the others start, and checks each run during the next.

## The answer

The first run passed the checker, and missed every target: 200,000 a second were not all paid. The machines' hosts withheld 50 of their 240 cores.
