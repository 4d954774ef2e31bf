# One validator's `NotListed` put a Rust gate out of service (gate-7)

**Found by.** An independent tester of the gates.

**How it showed.** Five of five riders of a healthy shard were turned away.

**Cause.** The client had one flag for all its links.

**Fix.** It keeps each validator's last word. A key is refused by a shard if three of its validators say so, and no three take it. The code `unauthorized` goes by the same rule.

**Cost.** None.

**Test.** In `crates/cli/tests/processes/client_gates.rs`, `one_validator_that_does_not_know_the_access_key_puts_no_gate_out_of_service`.
