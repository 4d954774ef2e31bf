# Two liars had an honest validator evicted (money-6)

**How it showed.** One link was down, and two liars said that one of its ends was absent. When the report of one who heard it was late, or left out by
governance's leader, the victim was replaced and erased its key.

**Cause.** A validator without a report counted as not hearing the victim.

**Fix.** Four of the other six must each have missed it for `dead_after_ms` (G4). [A leader cannot hide their reports](money-1-governances-leader-hid-reports.md).

**Tests.** In `client/tests/misled/oversight.rs`: `two_liars_and_a_broken_link_…` and `governances_leader_cannot_seat_a_third_liar_…`. In governance:
`it_takes_four_who_have_long_missed_a_validator_to_have_it_replaced`.

**Cost.** Three survivors no longer begin a replacement. Their shard could not have carried it out, and needs a rescue.
