# `pay_all` dropped its outcomes when the callback raised (N1)

**How it showed.** A review read it, and an independent tester showed it: of 200 rows it told of 2, and paid 199.

**Cause.** The last outcomes were told from `finally`, where one exception ended the telling.

**Fix.** Every failure of the generator or the callback is kept. It takes no more, tells of each payment under way, and then raises the first.

**Cost.** None.

**Test.** `test_a_callback_that_raises_is_still_told_of_every_payment` in `sdk/python/tests/test_network.py`. It fails with the wheel of `4eb78bfe`.
