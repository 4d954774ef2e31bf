# `card replace` in a rehearsal freed an order in the live network

**How it showed.** An independent tester of the clients read it in the code.

**Cause.** The command deleted the file of an earlier card on the same terms, though that was the live network's.

**Fix.** It marks that order as void in the new network alone, as `pay --resend` does.

**Cost.** None.

**Test.** `a_card_that_is_replaced_in_a_rehearsal_frees_no_order_in_the_live_network`, which failed before.
