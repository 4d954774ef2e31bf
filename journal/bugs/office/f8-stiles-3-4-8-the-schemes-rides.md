# Three ways in which the scheme mispriced a ride (f8-stiles-3, 4 and 8)

**Found by** an independent test of the clients and connectors.

**How it showed.** A finder's ride was charged if `replace` first met an outage. After a restore, a rider who had paid 200 owed 350 for good. One ride from a stop that a new feed had renamed stopped all settlement.

**Cause.** The loss was noted after a read. `key-reused` was taken for a failure to pay. One ride's error ended the run.

**Fix.** The loss is noted first. After `key-reused` the archive's amounts for that ride are tried under its key, and the repeat names the payment. A ride with no exit that the feed cannot price costs what its hold holds. If that is gone too, it is listed, and the run goes on.

**Test.** The scheme's `test_a_loss_is_dated_…`, `test_a_ride_whose_exit_…` and `test_a_ride_that_a_new_feed_…`.

**Cost.** None.
