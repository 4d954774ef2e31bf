# Two tests failed if the machine stood still for seconds (known-12)

**How it showed.** `audit_balances_under_load_…` found 9 matched streams and not 6. `a_command_is_drafted_signed_apart_…` found decisions
that nobody had asked for, or had its move refused.

**Cause.** Both assume that governance does nothing unless it is told to. But even a paused governance marks a shard that has finalized
nothing for 3 s, as it must. That is a decision, it refuses moves onto that shard, and it sends a notice down each of the three streams
from governance. The ledger was right.

**Fix.** These two networks get a policy that marks nothing and keeps reports (`overlook_standstills` in `rig.rs`). Every assertion,
limit and workload is as it was. Marks have tests of their own.

**Shown** by stopping all of a test's processes up to three times, for 2.5 or 4 s, at random moments. Before, the first test failed in one run of
three and the second in all three. After, they passed 6 of 6 and 20 of 20.

**A second cause,** found by an independent review: with such freezes the second test still failed once in eight runs. A validator that went on
after a standstill reported at once that its shard had stalled. The shard then counted as unheard until the next report, and a move that was
decided in that moment was refused. Now a validator that has stood still itself waits up to 2 s for a block before it says so
(`a_validator_that_has_stood_still_…` in `reporter.rs`). On real processes, eight freezes of two shards changed their verdicts 16 times before, and never after.

**Cost.** A true stall is reported up to 2 s later by a validator that was itself held up as it began.
