# A list could lack an account's first movements, and pass for checked (K21)

**Found by** a review, and reproduced. A reader without `openings/` has nothing to hold the oldest movement against. If all were lost, it did not even ask for a proven balance.

**Fix.** Such an answer is `unchecked`, unless the account had no money before its oldest movement. The other half, lost last movements, was already marked so.

**Cost.** A gateway without `openings/` marks the first page of each account that opened with money. Lost first movements that spent the opening balance to exactly zero show by [their second entries](K20-a-lost-write.md).

**Test.** `a_reader_without_the_openings_does_not_vouch_for_the_first_movements`.
