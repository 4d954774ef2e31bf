# Old keys can give a standby a false past (history-x3)

**Open.** A backfilled run is believed on the certificate of its own epoch. Five keys of that committee can sign another block, and a liar can
hand it over. The standby then counts that height as held, and asks nobody else. It never executes such a block, so no balance is wrong; but a
true copy leaves with each replacement.

**The cure** is to check each run against the hash in the block above it, which means fetching from the top down. That was not tried.

**Test.** `three_keys_that_have_left_and_two_liars_cannot_give_a_standby_a_false_past`, in `governed/history.rs`, is expected to fail.
