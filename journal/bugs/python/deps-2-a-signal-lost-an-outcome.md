# A signal made the Python SDK lose an outcome, and wait for ever (deps-2)

**How it showed.** An independent tester of the dependencies sent one Ctrl-C. 6 of 8 programs hung, and each had paid one more than it told of.

**Cause.** A handler raises between any two instructions: here after a result had left the channel, and before it was struck off.

**Fix.** While `pay_all` runs in the main thread, each Python handler is wrapped. It runs at once, and what it raises is kept as [any other failure](n1-pay-all-dropped-outcomes.md).
It may interrupt the generator, which may be waiting for input, and a second signal may interrupt the callback. `pay` has no callback, so it raises at once, and its caller has the signed bytes.

**Not chosen.** Keeping a result until Python acknowledges it ends the hang. But the signal can still land inside the callback, and then nobody knows whether to call it again.

**Cost.** After Ctrl-C, `pay_all` ends only when the payments under way have, within the client's timeout.

**Test.** `test_a_signal_at_any_moment_ends_a_batch_that_has_told_once_of_every_payment` in `sdk/python/tests/test_network.py`. It fails with the wheel of `4eb78bfe`.
