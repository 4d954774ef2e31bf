# "Per 1month" is no calendar month (small-2)

Found by an independent tester. `--per 1month` renewed every 30.44 days from 1970, and "per 1m" was a minute.

**Cause.** The period was read and shown by a library whose month is a twelfth of a year. **Fix.** `--per` refuses months and years, and a period is shown in whole days, hours, minutes or seconds.

**Test.** `processes/hindered_jobs.rs`: `a_cards_period_is_shown_as_it_is_…`.
