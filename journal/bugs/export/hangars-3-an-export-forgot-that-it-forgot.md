# An export of layout 6 forgot that it had forgotten (hangars-3)

**Found by** an independent tester of recoveries, and one of the back office (counters-6), on real processes. **Fixed.**

**How it showed.** A payer made an order, and 2,100 more. `58c35c7f` exported twice, the second time from the first. In the network that followed, another folder paid the first order again.

**Cause.** That build kept the last 2,048 fingerprints of its base, and not since when they were whole.

**Fix** (`fleet/export.rs`). As claims are read, a full pool that says it has forgotten nothing is whole only after its oldest hour. That holds for layout 7 too, whose base may have been such an export.

**Cost.** A bucket with exactly 2,048 asks for `--not-before` without need.

**Test.** `an_export_whose_bucket_is_full_may_have_forgotten_orders_…`, in `fleet.rs`.
