# The last two validators that saw many power cuts are replaced (muster-x33)

**Open.** It costs two standbys. No answer is wrong.

**How it showed.** In an independent review of [muster-x32](muster-x32-power-cuts-replaced-a-sound-shard.md). A shard lost power 36 times, and an operator then replaced five of its validators.
After one more power cut, governance replaced the other two for rejoining. With four replaced, it replaced nobody.

**Cause.** A newcomer's count starts afresh. Once only two seats have the rejoins, they look like two liars (G4).
Liars that do not rejoin count as fresh seats too, so beside two of them, three newcomers would do.

**Why it is open.** It takes over 32 power cuts that are not forgiven yet, at one an hour. No fix has been tried.
A change of keys could forgive every seat the rejoins that three share.

**Test.** In `client/tests/governed/rejoins.rs`, `power_cuts_get_nobody_replaced_after_five_seats_have_changed_hands` is an expected failure.
