# A hold of 48 hours denied every card (gate-8)

**Found by.** An independent tester of the gates.

**How it showed.** With the gate's clock 50 ms ahead, 20 of 20 good cards were denied.

**Cause.** `until` goes by the gate's clock, and its limit by the block's.

**Fix.** A hold ends two minutes short of the limit at the latest. A shard takes no fare from a clock that is further ahead.

**Cost.** Those two minutes.

**Test.** In `crates/cli/tests/processes/client_gates.rs`, `a_mended_entry_gate_makes_a_hold_of_48_hours_that_fits_any_clock_that_takes_it`; its twin in `sdk/typescript/test/operations.test.ts`.
