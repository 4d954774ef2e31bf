# The whole path on many machines

**The question.** With gates on HTTPS, gateways, four sites and two archives, does the rate grow with the machines, and what does a lost site cost on real links and crowded hosts?
The targets are 100,000 fares a second at a p99 of 100 ms, and 200,000 at 200, with 200,000 gates connected and the archives keeping up. With a site lost, gateways and all, no fare may be given up or wait over 500 ms.

**Why one machine cannot answer it.** 32 cores are [full at 60,000 a second](the-whole-path-together.md) with 12,000 gates, and no archive. 200,000 gates with their spares are 400,000 connections.
And there a distance is a timer, so TCP never sees a round trip or a cut.

**The smallest fleet that can.** Four sites take seven servers, since no shard may have two seats on one. With eight shards, that is what [sizing](../../docs/sizing.md) advises for 30 million wallets.
A process may open 20,000 files, so 200,000 gates take 24 load hosts, each with one gateway. Two hosts run the archives, and one checks. Faults are first tried with a third of the load hosts.
Only if seven servers hold their rate are they doubled, and only if those hold do they get 300 million wallets.
