# An idle shard held up every "never executed" (money-4)

**How it showed.** A network started a day after its genesis. Two hours later, a fare that had expired ten minutes before got `StillOpen`
from a shard that had run no transfer. The delay never shrank.

**Cause.** Only a forgotten transfer began a new range of closed expiries.

**Fix.** A forgotten block closes its own time too (M3, step 4).

**Tests.** `a_shard_that_runs_no_transfer_does_not_hold_up_never_executed` in the archive, and
`closed_expiries_catch_up_after_an_outage_whether_or_not_transfers_run` in the chain. An independent review added `idle_shards_deny_promptly_…`, with up to 39 outages in a row.

**Cost.** State roots change. An idle shard now behaves as a busy one does: if three of its clocks are ahead for over 15 minutes, it closes the time
that they showed, and refuses fares when the true time gets there. A fare that expired during an outage still waits: [clocks-x5](../clocks/clocks-x5-denials-after-an-outage.md).
