# Totals counted fares in two days (books-7)

**Found by** an independent tester of the archive, with a leader's clock 2 s ahead of the reader's.

**Cause.** A day that is not over by the reader's clock has all later movements. But the totals went on to the next day by the shard's clock, and counted them again.

**Fix.** They go on only from a day that was cut at its end. A day that has not begun has no movements, also when it is asked for alone. It costs nothing.

**Test.** `a_fare_by_a_clock_that_is_past_midnight_already_counts_in_one_day`.
