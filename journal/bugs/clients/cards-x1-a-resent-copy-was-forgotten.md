# A folder that had resent a copy paid its order again (cards-x1)

**Who found it.** An independent tester of cards.

**How it showed.** `pay --resend COPY` said paid in a second folder, and the same order there paid again.

**Cause.** Only a file of the folder's own `unsettled/` was moved to `paid/`.

**Fix.** A resend first puts the transfer among the unsettled, so an unknown outcome stops the order too.

**Cost.** One synced write.

**Test.** `paying_once::a_folder_that_has_resent_a_copy_does_not_pay_its_order_again`.
