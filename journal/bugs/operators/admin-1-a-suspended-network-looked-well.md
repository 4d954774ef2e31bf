# A suspended network looked well (admin-1)

**How it showed.** An independent tester of the operator's tools found it. Every fare was refused, and `status` said `well`, with exit code 0. No metric showed it.

**Cause.** A validator's `refuses_transfers` left the suspension out.

**Fix.** It counts, so health, exit code, metric, alert and console all follow, also without governance. `status --wait` counts a suspension that governance confirms as no fault, since operators wait with it between restarts.

**Cost.** `ShardRefusesTransfers` pages during a planned suspension too.

**Test.** `a_suspended_network_is_not_well_…` in `processes/interrupted.rs`.

**It fails without the fix.** A review took the suspension out of `refuses_transfers`, and `status` said `well`.
