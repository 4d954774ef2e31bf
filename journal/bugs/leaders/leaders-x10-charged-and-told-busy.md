# A leader charged every fare, and told the gates `busy` (leaders-x10)

**How it showed.** One lying leader executed every fare, and answered `busy` in place of each receipt. All of 10,000 riders were charged,
105 got a receipt, and the liar was never suspected. Found by [an independent attempt with two liars](../../measurements/two-liars.md).

**Cause.** The client showed ten fares a second to the followers, as its budget allows. They were final already, so the followers answered from
memory. They counted only fares that they had to forward ([known-1](known-1-a-leader-that-serves-only-its-followers.md)).

**Fix** (`Forwarder::answered_for_leader`). A step also counts against the leader if a follower answers a client's fare from memory (L3).
The same fare twice in a row counts once.

**Tests.** `a_leader_that_charges_every_fare_and_says_busy_cannot_starve_the_shard` and `two_leaders_in_a_row_that_…`, in `client/tests/unnoticed.rs`.
The stories of known-1 there now count receipts as well as payments. The simulator's trick is `KeepReceipts`, and seed 1025 fails without the fix.

**Cost.** A client that is itself slow to read its receipts, and so hedges fares that are final, now counts against an honest leader too.
The bounds on how often that changes the view are the same.
