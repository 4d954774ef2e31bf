# A killed `prepare` leaves a spare hold (K56)

A review found it as a limit in the manual. The hold of a `prepare` that was killed in an outage can run after the next `prepare` has written the plan.

**Fix.** `payout run` ends by closing the unused holds of its key that bear the payout's reference. One that arrives later still, within its 30 s, stays until the next `run` or `prepare`, or until it is overdue.

**Tests.** `a_payout_closes_a_spare_hold_…`, in `processes/hindered_jobs.rs` and in the SDK's `office-doubts.test.ts`.
