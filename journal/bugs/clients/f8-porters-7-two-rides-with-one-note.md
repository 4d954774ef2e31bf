# A second ride with the same note is not captured (f8-porters-7, not a bug)

**Who found it.** An independent test of the fix for [f8-rules-7](../../decisions/one-name-for-an-order.md).

**How it shows.** A program notes the route in `capture --reference`. `32b0f75c` paid each hold's capture. Now the rider's second ride with that note and amount exits with 1, and names the first.

**Why it stays.** The manual of `32b0f75c` said that a command with only a reference "derives a key from the payees, the amounts and the reference. A repeat exits with 1". `capture --help` said that the reference "tells this order from others of the same amounts".
Neither made an exception for holds, and that the second capture was paid is f8-rules-7. Naming a capture by its hold's reference would serve this program, but a `debit` of the same ride would then be paid beside it.

The refusal leaves the hold open, so a capture with a reference of its own is paid. Such a program must add the ride's name to its note before it upgrades.

**Test.** `a_capture_that_is_refused_as_a_duplicate_leaves_its_hold_…` in `older_rides.rs`.
