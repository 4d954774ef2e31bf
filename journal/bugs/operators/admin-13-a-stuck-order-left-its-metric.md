# A stuck order dropped out of its metric (admin-13)

**How it showed.** An independent tester of the operator's tools found it. After 256 later decisions, its age was 0.

**Cause.** Only the decisions that are kept were searched.

**Fix.** The pending work is searched. A decision that is no longer kept counts from the oldest that is.

**Cost.** The age of such an order is a lower bound.

**Test.** `a_stuck_order_keeps_its_age_when_its_decision_is_no_longer_kept` in `processes/monitoring.rs`.

**It fails without the fix.** A review took out the age of a decision that is no longer kept, and the metric was 0.
