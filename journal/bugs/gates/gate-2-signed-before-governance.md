# A Rust gate had a card sign before it had heard governance (gate-2)

**Found by.** An independent tester of the gates.

**How it showed.** A new gate over a `Client` said "use another gate" while governance was paused, and charged the rider afterwards.

**Cause.** `can_verify` was always true, and governance's silence counted as a refusal.

**Fix.** `can_verify` waits a second for governance. Without it no card signs, and a probe tells a refused key from an outage.

**Cost.** Such a tap takes two seconds.

**Test.** In `crates/cli/tests/processes/client_gates.rs`, `no_card_signs_before_the_gate_has_heard_governance`.
