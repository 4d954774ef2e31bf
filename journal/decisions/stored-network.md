# Versions, and a stored network

**Problem.** One number stamped links, logs, snapshots, openings, backups, the genesis and saved receipts. Raising it for a new message would
have voided every receipt. And every test read only what the same build had written, so none could notice a format that drifts.

**Versions.** `protocol/version.rs` has one for links, one for the rules, and one for each kind of file. Links went to 5, and
no stored byte changed. Speaking version 4 as well would have kept the old messages alive for one upgrade, so that upgrade is a stop.

**The network** is described in [its README](../../crates/cli/tests/stored/README.md). It packs to 1.2 MB, and its four tests take about 15 s.

| Question | Options | Chosen |
|---|---|---|
| Its endpoints are certified, and so cannot be edited | fixed ports and a lock; a network namespace, which takes privileges; a setting in the product that only tests would use; a name that is resolved differently for each copy | the name, by a preloaded `getaddrinfo`. The settings are then opened byte for byte too |
| Will it open years later? | wait and see; move the test's clock ahead; write it under a clock that is behind | written in 2020. Every run then leaps years, and no machine's clock is before it |
| Peers make up for a file that is no longer read | trust the running network; open each disk alone | both. `backup` must reach the old build's height on each disk. Even seats have snapshots, and odd ones replay from the opening |
| A void `acquaintances.json` or checkpoint is silently ignored | | each has a test that needs what is in it |

**A wrong guess.** The script sends one fare to the shard that has lost three validators, and gets `unknown`. It was counted as unpaid, and
the first run found the payer 5 units short. The four survivors had voted for its block, so the rescue starts from it (G5). It
stayed in as a case: the fare must be paid, and its resend must get the receipt from the archive.

No operator's word is needed, though every bookmark is gone: the shards muster, the rescued one with its three standbys.
