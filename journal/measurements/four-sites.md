# Seven servers in four sites

**The question.** Do the waits hold on real links and disks, with a site lost, and does a shard hold 21,000 fares a second?

**Why one machine cannot answer it.** There the distance is a timer in the lab's wrapper, so TCP never sees a round trip, a lost
packet or a cut: its windows and its retransmission timers play no part. All validators share one disk, and a killed process keeps its page cache.

**The smallest fleet that can.** Seven servers, since no shard may have two seats on one, in sites of 2, 2, 2 and 1. They have eight cores, and
hold 8 shards and governance. Two more machines play the gates and run the gateways, and more of those join only for the highest rate.
