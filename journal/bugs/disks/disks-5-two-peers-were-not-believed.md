# Two honest peers were not believed that blocks are gone (disks-5)

**How it showed.** Governance had two validators down, and three with damaged snapshots and pruned logs. Those stayed at height 0.

**Cause.** A snapshot is fetched on three peers' word, or on one's if governance has marked the shard as stalled. Nobody marks
governance, or any shard while governance is down.

**Fix.** One peer's word is also enough once the tip has not moved for 20 s.

**Test.** `two_peers_are_believed_that_blocks_are_gone_…`, in `validator/tests/stories/stranding.rs`.

**Cost.** A liar can make a validator that has stood still for 20 s fetch a snapshot that it did not need.
