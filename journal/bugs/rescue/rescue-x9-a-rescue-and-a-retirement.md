# A rescue and a retirement waited for each other (rescue-x9)

**How it showed.** An independent review found it in the fix for [money-9](../money/money-9-money-from-old-keys.md#a-rescue). Shard B is drained and switched off, or was added and never started.
Shard A loses three validators, and its rescue waits for B to hear of the halt. The runbook says to retire B, and `status` does too if B was drained. Then neither order ended, and A's riders could not pay
until the operators went on without a shard. If no third shard was serving, `retire` was even refused, because "the buckets have nowhere to go".

**Cause.** The retirement waited for A to hear that B is closed, and a halted shard hears nothing before its charter. And the plan for a retirement asked for a shard to take its buckets, even if it had none.

**Fix** (X5, `governance/rescue.rs`, `governance/plan.rs`). Rescues and retirements await shards by one rule, which leaves out a shard whose survivors have halted and testified. Its first block
counts as a standstill, so it hears of the retirement before it takes anything from a ledger shard. A shard that has been emptied, and whose buckets have settled, needs no recipient.

**Tests.** In `client/tests/governed/standstills.rs`, `a_rescue_and_a_retirement_do_not_wait_for_each_other_…` waits in vain without the first change. Without the standstill, a block takes the false credit.
`the_only_serving_shard_is_rescued_…` is refused without the second.

**Cost.** None.
