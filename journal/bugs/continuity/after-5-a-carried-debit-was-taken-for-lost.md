# A debit that was carried over was taken for lost (after-5)

**Found by** an independent tester of recoveries.

**How it showed.** Of two fares of 250, with a move between them, the first was lost. The second's order was then paid again.

**Cause.** By D5.4 the total was 250, which the second expects. `forget_if_lost` took that for proof.

**Fix.** It does not go by the total of an authorization that has a `debit-lost` row.

**Cost.** As for after-1.

**Test.** lost_orders.rs, `a_debit_that_is_carried_over_is_not_taken_for_an_equal_one_that_was_lost`, with a card and a mandate.
