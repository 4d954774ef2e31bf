# A lapsed card has "left 100" (small-3)

Found by an independent tester. **Cause.** `authorizations` did not look at `until`.

**Fix.** It says that a card or a mandate has lapsed, and shows nothing as left. **Test.** `processes/hindered_jobs.rs`: `a_cards_period_is_shown_as_it_is_…`.
