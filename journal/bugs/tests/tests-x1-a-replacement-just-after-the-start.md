# Two tests replaced a validator before governance had heard that all were up (tests-x1)

**How it showed.** On a busy machine, `a_replaced_validator_reads_no_later_fare_of_its_own_shard` had its `admin replace` refused: "two other
validators of shard 0 are absent". The logs showed that two seats had started half a second after the shard's first block.

**Cause.** The other five reported those two as absent, and a report stands until the next, 2 s later. Governance refuses to replace a working
validator while two others are absent, as it promises. The test took "all are ready" for "governance knows that all are ready".
The SDK's `fares and balances stay exact while a seat changes hands…` made the same mistake.

**Fix.** The first test waits until governance misses the validator that it has killed, after which this refusal cannot come. The SDK's waits
until `--dry-run` passes, as the tests of `processes` do. Each command is still given once and must succeed. No assertion has changed.

**Shown** by starting two seats 1.2 s late: the first test failed 5 times in 12 before, and passed 24 of 24 after. With every validator
up to 1.5 s late, the SDK's failed 2 times in 21 before, and passed 20 of 20 after.
