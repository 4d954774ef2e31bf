# Direct ballots filled the validators' links (U22)

**Found** by [a run on separate machines](../../measurements/where-the-time-goes.md#many-gateways-fill-the-links). With default settings and 28 gateways, 1.4% of 100,000 fares a second were given up.

**Cause.** Gateways ask for ballots once their receipts take 60 ms, and a leader named any number while its own processor had room. Each costs seven to fourteen packets a block, so a slow link brought more packets.

**Fix.** [A budget](../../decisions/a-budget-of-ballots.md), which goes to those that wait longest. The manual's advice to set `shortest_block_interval_ms` is gone.

On the same servers, `b370c0ca` settled at a p50 / p99 of 80 / 175 ms with default settings, and sent 870 packets a ms for 1,428. The aim of 150 ms is missed. Fares were still given up as leaders handed back, and beside a starved server.

**Tests.** `sim/timed/packets.rs` counts the packets with 6, 28 and 100 gateways.

**Cost.** Gateways that are left out wait one more trip. Where links have room for all ballots, the p99 through 28 gateways rises from 66 ms to 90, on the virtual clock with 2 ms of jitter.
