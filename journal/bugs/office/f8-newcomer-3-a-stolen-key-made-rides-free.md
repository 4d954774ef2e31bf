# The scheme's steps for a stolen key made earlier bus rides free (f8-newcomer-3)

**Found by** an independent test that ran a pilot from the manual.

**How it showed.** Two rides from before the theft were charged 0.

**Cause.** `set-key` closes the card, so `replace` found it closed at an unknown time, and dated its loss at 0.

**Fix.** If the mandate is closed too, a new key has closed both, and `replace` or `upload`, whichever is first, dates the loss at its own time, as for any lost card.

**Tests.** The scheme's `test_rides_from_before_a_key_was_stolen_are_charged` and `test_a_log_that_comes_between_a_new_key_and_the_new_card_is_charged`.

**Cost.** The rider pays for a thief's bus rides until then. The Python SDK has no call that gives the time of a close.
