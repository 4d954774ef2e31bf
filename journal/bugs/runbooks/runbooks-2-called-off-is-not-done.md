# Work that was called off was reported as done (runbooks-2, runbooks-8)

**How it showed.** `admin replace` exited with 0 though its standby was dismissed and the old key kept the seat. `admin drain`
did so after another operator's command had ended the drain. Given again half-way, `drain` said "shard 1 is drained" of a shard
with 8,190 buckets. And `status --wait` exited with 0 when its time ran out at 6/7.

**Cause.** Governance knew only that no work of a decision was left, and not why. A shard has the role `Drained` from the moment
of the decision.

**Fix.** Governance notes the decision wherever it drops work: a move, a seating, a rescue, or a role that is not at rest. The
command then ends with `called-off` and exit code 1. Comparing the acts with the state afterwards would not do, since later
decisions change that state. Until a drain is done, the role shows as `draining`, and a second `drain` is told so.
`status --wait` exits with 7 unless all were ready.

**Tests.** `governance/tests/governance/calling_off.rs`. On real processes, in `admin.rs`: the two `…_does_not_end_as_done`,
`a_shard_is_not_called_drained_while_it_has_buckets` and `a_wait_for_all_validators_that_runs_out_is_a_failure`.

**Cost.** Format: governance's state lists the last 1,024 decisions that were called off, and there is one more reason for a
refusal. Interface: the event `called-off`, the role `draining`, and the two exit codes.
