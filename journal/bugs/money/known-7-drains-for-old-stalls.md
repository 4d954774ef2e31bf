# Shards were drained for stalls that were long past (known-7)

**How it showed.** A shard that had stalled three times during a pause was emptied on `resume`, an hour later. After twelve bad seconds everywhere, all eight shards were drained in turn.

**Cause.** The list of stalls was pruned only at the next mark, and the policy looked at its length.

**Fix.** The policy counts only the stalls of the last `refill_after_ms`.

**Tests.** `governance/tests/governance/old_stalls.rs`. **Cost.** None.
