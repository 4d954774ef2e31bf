# `roll` went on past validators that never came back (admin-5)

**How it showed.** An independent tester of the operator's tools found it. Four were stopped in turn, and all standbys were used up.

**Cause.** One that governance had replaced counted as a standby that was silent before.

**Fix.** It stops there, with exit code 1.

**Cost.** None.

**Test.** `it_stops_at_a_validator_that_is_replaced_before_it_comes_back` in `processes/rolling.rs`.

**It fails without the fix.** A review took out the stop, and a second validator was restarted.
