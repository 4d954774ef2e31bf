# A fare that was paid unseen can lose its change (taps-x1)

**Found by.** An independent tester of the gates, by reading.

**How it showed.** A fare of 600 is paid, and its gate gets no receipt within the grace. The gate's limit then falls to 500. The card takes two rides of 250, and has paid 850.

**Cause.** A fare that the gate may not take is [honoured for one cheaper ride, and no more](tills-2-a-refused-price.md). The gate cannot tell it from one that was never paid.

**Fix.** None was tried. On paper: honouring all of it would let one unpaid tap above a credential's limit buy rides of any sum. Keeping the rest aside until an archive gives its receipt might do.

**Test.** An expected failure in `crates/cli/tests/processes/client_gates.rs`, `a_fare_that_was_paid_unseen_keeps_its_change_though_the_gate_may_no_longer_take_as_much`.
