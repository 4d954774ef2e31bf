# A paid payout is "Nothing was paid" (cards-4)

Found by an independent tester of cards, after the till's card was replaced.

**Cause.** The key was checked even of a closed hold, and the command added "Nothing was paid" to every error that it did not know.

**Fix.** Only an open hold needs its key, and that sentence is gone. Reading the other endings, with two leads from a review, gave these:

- A hold that was missing or tampered with hid the other holds' unpaid lines. `Error::Unfinished` now has both lists.
- An expired debit ended a half-paid payout with exit code 4, "no money moved". It is now `unknown`. That has no test.
- The SDK's jobs dropped a failed submission's code.
- A capture that was repeated from another folder "changed nothing", with no word that the first may have been paid.

**Tests.** `processes/hindered_jobs.rs`: `any_key_learns_…` and `a_capture_that_is_repeated_…`, and the SDK's `office-doubts.test.ts`.
