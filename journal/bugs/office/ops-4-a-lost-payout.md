# A payout that was lost with its holds is called paid (ops-4)

Found by an independent tester of recovery. Wages of 100 were 0, 0, 100 and 100, and `payout run` said that all were "paid or released".

**Cause.** A hold that the new network lacks was taken for one that was closed before the cut, though it may have been made after it.

**Fix.** The lines of such a hold are unknown. A plan now has the block of each hold, so the command can tell a lost one. Its lines are unpaid, but for those whose payee has kept a credit
of that amount. A credit names no payer, so those stay unknown, with the reason. Asking the old archive would serve old plans too, but it may end before the cut, and so miss a hold that was counted.

**Cost.** 4eb78bfe refuses a plan with the new field. With an older plan, one of the SDK, or after a second recovery, the lines are looked up by hand.

**Test.** `processes/recovered_jobs.rs`: `the_lines_of_a_payout_that_was_lost_…`.
