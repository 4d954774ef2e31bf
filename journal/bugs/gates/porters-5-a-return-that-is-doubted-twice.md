# A return that is doubted twice leaves the rider the fare and the ride (porters-5)

**Found by** a review. An independent tester then showed it on real processes, once at each example gate.

**How it shows.** A till's return is paid, and the link drops before the answer. After 90 s the till signs it anew, and that one stays in doubt too. The rider then has the 250 back, and rides free.

**Cause.** `doubted/` has one file for each fare, so the second return replaces the first. The ledger denies the third, and the gate can no longer ask for the proof of the one that was paid.
So it ends as [booths-7](../office/a-refund-after-a-gates-return.md) does, in `refunded/`.

**Not tried.** To keep every doubted return.

**Test.** The expected failure is `doubted_returns::a_paid_return_leaves_no_ride_though_the_next_is_doubted_too`.

## The ending

Mended by [removing owed rides](../../decisions/open-or-reverse.md). A gate keeps no return at all: it asks again until the ledger says that the fare is refunded.
The test is `unused_fares::a_refund_whose_answers_are_lost_is_paid_once_and_leaves_no_ride`.
