# `give-back` left out a refund whose receipt came late (tests-x10)

**How it showed.** By reading the tests for what a slow machine could change. Three compare the list of what `give-back` has refunded, and none had been seen to fail.

**Cause.** It asked the ledger as a gate does, for one second. If the receipt took longer, it signed a new refund with the same key, and was told that this is a repeat.
A repeat does not say what was paid, so the fare was settled with an amount of 0, and dropped from the list. The rider had the money, once.

**Fix.** It asks for the same refund's receipt until that expires, or its own `--timeout` ends. Only after 30 s without an answer can a refund still be missing from the list.
The refund service is unchanged: its gates leave after 10 s, and its answer says only what that request has paid. One test demanded the amount of an answer that may be a retry's. It now checks the rider's balance.

**Test.** `give_back_lists_a_refund_whose_receipt_comes_late` pauses three validators for 4 s. It failed three times of three before the fix.
