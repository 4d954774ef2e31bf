# Two tills refund one fare twice (K3)

Inferred by a review, and shown by an independent tester: with two cards of one merchant, a fare of 250 was refunded 500 under one idempotency key, in 28 runs of 30.

**Cause.** The only thing that the ledger checked was the `total` of the caller's own card.

| Option | What goes wrong |
|---|---|
| A fresher reading | mends only tills that take turns |
| Only the account's oldest open card may refund | safe under rules 5, but other tills cannot refund, and the card's other debits still starve a refund (cards-9) |
| A new rule: a debit expects a counter of the whole account | every other debit starves it, all codecs change, and rules 5 need a second mechanism |
| A hold of 1 unit as a lock, and then the old debit | closing the lock does not stop a debit that is on its way |
| **The refund is a hold, and then its capture** | see the cost |

Only the last was built. **Fix.** A proven reading has the account's open holds in the order in which they were made, whichever keys made them. A till captures its hold only if it fits
beside the paid refunds and the older open holds of that fare. Of any refunds that are paid, the one with the youngest hold has counted all the others. Closing a dead till's
overdue hold makes the ledger deny its capture. No rule is new.

**Cost.** Two operations and two waits for the archive: 0.5 s against 0.3. It needs a free record, one of the card's 8 holds and a deposit of 5. A hold that loses a race uses up
its card's limit. A dead till holds up other cards' refunds of that fare until its hold is overdue. Tills of 4eb78bfe do not see the holds.

**Tests.** `processes/tills.rs`, and the first of the SDK's `office-doubts.test.ts`.

**Replaced.** The hold could not stop a lying list (K13), and a merchant with no spare unit or free record could not refund. A refund is one debit again, which [the ledger numbers](../../decisions/running-once.md).
The test of a dead till's hold went with the holds, and `a_refund_needs_no_spare_unit_and_no_free_record` took its place.
So did the spare holds that an independent tester of the clients found after doubled refunds (turnstiles-12).
