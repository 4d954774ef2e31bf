# A fare that was paid unseen can lose its change (taps-x1)

**Found by.** An independent tester of the gates, by reading.

**How it showed.** A fare of 600 is paid, and its gate gets no receipt within the grace. The gate's limit then falls to 500. The card takes two rides of 250, and has paid 850.

**Cause.** A fare that the gate may not take is [honoured for one cheaper ride, and no more](tills-2-a-refused-price.md). The gate cannot tell it from one that was never paid.

**Fix.** In both gates, such a fare stays unsettled, and is honoured a ride at a time until it is used up. `honoured/ID-SUM` says how far. If its receipt comes after all, the rest is owed; if its absence is proven, the rest lapses.

**What else was tried.** On paper: honouring all of it at once. One unpaid tap far above a credential's limit would then buy rides of any sum, and count as one of the day's 1,000. Now each ride counts.

**Cost.** If the fare was not paid, and nothing proves that, the operator loses all of it, and not one ride.

**Test.** In `crates/cli/tests/processes/client_gates.rs`, `a_fare_that_was_paid_unseen_keeps_its_change_though_the_gate_may_no_longer_take_as_much`, which was the expected failure.
In `crates/client/tests/cases.json`, the two rides with "dearer than the gate may take". The first had pinned the loss.
