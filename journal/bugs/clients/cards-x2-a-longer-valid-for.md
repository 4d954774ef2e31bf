# A mandate was passed off as one that lasts longer (cards-x2)

**Who found it.** An independent tester of cards.

**How it showed.** The same mandate with a longer `--valid-for` exited with 0, and the first one's id.

**Cause.** An order leaves out `until`, which differs at every run.

**Fix.** `until` and the expiry are now counted from one instant, so their distance tells the `--valid-for`. Another one is refused, and `--allow-duplicate` makes it.

**Cost.** None.

**Test.** `repeated_grants::a_mandate_is_not_passed_off_as_one_that_lasts_longer`.
