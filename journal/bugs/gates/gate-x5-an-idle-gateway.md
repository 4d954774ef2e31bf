# An idle gateway could read nothing while governance was down (gate-x5)

**Found by.** An independent tester of overload, by reading.

**How it showed.** A shard was added, and the first one retired, while nobody read. Governance then went down, and every balance was 504. With a second shard that the gateway knew, it did not show.

**Cause.** A client asks governance only when it is used, and the gateway's reader is a client of its own.

**Fix.** The reader asks every 5 s. That is its cost: one directory for each gateway.

**Test.** `a_gateway_that_was_idle_while_its_only_shard_retired_reads_without_governance` in `crates/cli/tests/processes/gateway_threads.rs`.

**The same tester's other lead** was that `wait_ms` began only after the payers' queue. That was so, by the code, and it now begins before. The test is `the_time_in_the_queue_counts_towards_wait_ms`, in `crates/gateway/src/payers.rs`.
