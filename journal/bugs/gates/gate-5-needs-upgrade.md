# Gates gave free rides on `needs-upgrade` (gate-5)

**Found by.** An independent tester of the gates.

**How it showed.** On rules 4, with a long reference: three rides, and none paid.

**Cause.** The gateway answers 504, and the gates did not look at the code.

**Fix.** `needs-upgrade` is a refusal everywhere, and so is `other-network`.

**Cost.** None.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: "a validator's NeedsUpgrade", and its ride.
