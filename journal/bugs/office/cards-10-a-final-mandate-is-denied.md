# `collect` denies a mandate that is final (cards-10)

Found by an independent tester of cards, in 11 and 17 of 300 collections right after another client had made the mandate.

**Cause.** Both the reading and the archive may be seconds old, and their "none" was taken as final. "Stays owed" could likewise miss a top-up that had landed.

**Fix.** Before it says either, a job that has no receipt of its own yet sends a **barrier**: a debit under an id that nothing has. Its denial is in a block after all that was final.
Waiting for a header dated after the call would rest on the caller's clock, and asking the validators how high they have signed is not open to the SDK.
A `Close` was the first idea for the barrier, but a credential that is bound to payees may not send one.

**Cost.** One denied operation for each collection that can take nothing of what is owed.

**Tests.** `processes/hindered_jobs.rs`: `a_mandate_that_has_just_become_final_…`. The SDK's `office-doubts.test.ts` replays old answers.
