# After a move, a new day held the day before's fares (record-1)

**Found by** an independent tester's record of requests. 126 fares were on two days' statements, and the totals gave a false opening.

**Cause.** A day's start was pulled back to the time up to which the account's new shard was written. All that the old shard did after that then counted as the new day's.

**Fix.** A day is always divided at its own start. If it has begun, and the owner's rows have not reached it, the answer is `behind`.

**Cost.** For a second or so after midnight, a question about the new day waits.

**Test.** `a_new_day_has_no_fare_of_the_day_before_while_the_new_owner_lags`.
