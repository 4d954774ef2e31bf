# A shard's newest stalls were forgotten (money-x11)

**How it showed.** A shard stalled five times, 14 s apart, while the policy was paused. On `resume` the last three were under a minute old, and it was not drained.
Found by [an independent review](../../measurements/two-liars.md#a-second-review) of [known-7](known-7-drains-for-old-stalls.md).

**Cause.** Governance kept the oldest three of a minute's stalls. Since known-7 the policy ignores those that have lapsed, and the newer ones were gone.

**Fix.** It keeps the newest three (`governance/src/shards.rs`).

**Test.** `a_shard_is_drained_for_its_last_three_stalls_though_earlier_ones_have_lapsed`. **Cost.** None.
