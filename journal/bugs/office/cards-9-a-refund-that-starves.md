# A refund ignores its timeout, and starves (cards-9)

Found by an independent tester of cards: beside 8 debits a second under its card, `refund --timeout 2` had not ended after 30 s.

**Cause.** Each turn waited for the archive between reading the card's `total` and debiting with it, and the loop had no deadline.

**Fix.** A refund no longer depends on the card's total ([K3](K3-two-tills-refund-twice.md)). In Rust one deadline covers a whole refund, collection or `prepare`. In TypeScript the patience
is still for each answer, and also bounds the wait for another till.

**Tests.** `processes/tills.rs`: `other_debits_under_its_card_…` and `a_refund_waits_for_a_dead_tills_hold_…`.
