# The last two validators that saw many power cuts were replaced (muster-x33)

**How it showed.** In an independent review of [muster-x32](muster-x32-power-cuts-replaced-a-sound-shard.md). A shard lost power 36 times, and an operator then replaced five of its validators.
After one more power cut, governance replaced the other two for rejoining. That cost two standbys. No answer was wrong.

**Cause.** A newcomer's count starts afresh. Once only two seats had the rejoins, they looked like two liars (G4).
Liars that do not rejoin count as fresh seats too, so beside two of them, three newcomers would have done.

**Fix** (G4, `chain/epoch.rs`). A change of keys, by a seating or a rescue, forgives every seat as many rejoins as three seats had before it.
Those counted against nobody. So a seat keeps exactly what it had above the third, and a replacement takes no liar further from the report. A seat that had fewer than the third is now level with it.

**Tests.** In `client/tests/governed/rejoins.rs`, `power_cuts_get_nobody_replaced_after_five_seats_have_changed_hands` was the expected failure.
In `a_replacement_forgives_the_power_cuts_and_none_of_a_liars_own_rejoins`, two liars are one rejoin short of the report. Seats change hands, and the next rejoin of each still has it replaced.
`a_rescue_forgives_the_power_cuts_and_nothing_else` checks each survivor's count after a rescue, and that its last rejoin is still on record and an old request still spent. All three fail without the fix.

**Cost.** All validators must share the rule, since the counts are part of the state. No format changes.

Two liars may still rejoin once more for each rejoin of the honest seat with the most. They can bring that seat to 8 (R3), and can do so afresh after each change of keys.
