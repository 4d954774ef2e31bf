# A day that the ledger had begun was empty (f8-skew-1)

**Found by** an independent test's record, with clocks 3 s apart, and then reproduced.

**How it showed.** Just after the ledger's midnight, the new day's statement was empty, opened at a later balance, and lacked a movement that the token had seen. A reader whose clock was further behind got a closed day as `so far`, with the next day's movements.

**Cause.** The reader's clock alone chose which day is under way.

**Fix.** `Account::present` is the later of that clock and the time of the account's shards. A block that is more than ten seconds ahead counts only if the archive's clock has borne it out.

**Cost.** The ten seconds in which a day is over and not closed, so that its statement waits, begin at the earlier of the two midnights.

**Tests.** `a_day_that_the_ledger_has_begun_has_its_movements_though_the_readers_clock_is_behind`, `a_closed_day_stays_closed_for_a_reader_whose_clock_is_still_in_it`.
