# A list could lack an account's first movements, and pass for checked (K21)

**Found by** a review, and reproduced. A reader without `openings/` has nothing to hold the oldest movement against. If all were lost, it did not even ask for a proven balance.

**Fix.** Such an answer is `unchecked`, unless the account had no money before its oldest movement. The other half, lost last movements, was already marked so.

**Cost.** A gateway without `openings/` marks the first page of each account that opened with money. Lost first movements that spent the opening balance to exactly zero show by [their second entries](K20-a-lost-write.md).

**Test.** `a_reader_without_the_openings_does_not_vouch_for_the_first_movements`.

## A migration missed a declined transfer that the old database had lost

**Fixed.** A transfer that moved no money is in no balance. The header of its block shows the loss, unless the block's row went too, or the block also attests settlements that came with a bucket. The oldest databases keep no count.
But every format has each transfer a second time, in `ids`. A migration now refuses a database in which such a row has no transfer, while the other archive's can still be had. It costs one more pass over both tables.
If that row is lost too, nothing is left to show it. The test is `migration::a_database_that_has_lost_or_changed_a_row_…`.

`unchecked` itself stays. It says truthfully that the reader had no earlier balance, or no proven one, to hold an end of the list against.
