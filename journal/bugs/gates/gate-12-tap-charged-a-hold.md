# Rust's `tap` charged the whole hold (gate-12)

**Found by.** An independent tester of the gates.

**How it showed.** At a gate that was set for holds, 900 left the balance for good.

**Cause.** `tap` ignored `GateOptions::hold`.

**Fix.** It fails before the card signs, as TypeScript's does.

**Cost.** None.

**Test.** In `crates/cli/tests/processes/client_gates.rs`, `a_gate_that_makes_holds_takes_no_transfer_and_no_hold_of_over_48_hours`.
