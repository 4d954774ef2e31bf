# A ride with one reference cost three fares (f8-rules-7)

**Found by** an independent test of the payment rules.

**How it showed.** Hold and capture ran from two folders, and then a `debit`. A ride of 300 cost 900.

**Cause.** A hold derived no key, and a capture's key covered its hold's id.

**Fix.** A hold with a reference derives a key, and a capture with one bears the key of the plain debit: see [one name for an order](../../decisions/one-name-for-an-order.md). In a network without rules 8 both go as before.

**Test.** `one_name.rs`: `a_ride_with_a_reference_is_held_once_…`.

**Cost.** A row for each such hold. In a bucket with a gap it is denied until its owner has reconciled, as a debit with a reference is. Rides that share a reference and an amount, such as a route's name, are now duplicates.
