# Power cuts had a whole sound shard replaced (muster-x32)

**How it showed.** In an independent review of [muster-x30](muster-x30-a-muster-of-the-old-keys.md). A shard lost power 40 times, 3 or 8 s apart, and nobody lied.
Governance replaced all seven validators for rejoining, and so used up seven standbys. No answer was wrong.

**Cause.** Since that fix, a power cut costs every validator a rejoin. With 32 that are not forgiven, a validator was reported (G4), however many the others had.

**Fix** (G4, `chain/orders.rs`). A validator is reported only if it has 32 more than the seat with the third most. One of any three seats is honest, so two liars cannot shelter each other.

**Test.** In `client/tests/governed/rejoins.rs`, `power_cuts_get_nobody_replaced_and_shelter_no_liar` fails without the fix.

**Cost.** All validators must share the rule, since the report is part of a block's result. No format changes.
A liar may rejoin as many times more as the honest seat with the most. Liars can bring that to 8 (R3). Three validators that keep rejoining together are not replaced for it.
[The last two seats that saw the power cuts](muster-x33-the-last-two-that-saw-the-power-cuts.md) could still be replaced, until a later fix.

The interval between a seat's rejoins still doubles with every 32, until they are forgiven. A muster does not wait for it: in simulation all seven signed within 0.1 s of the last of 200 cuts.
A lost disk does: up to 4 s with 40 unforgiven rejoins, and 16 s with 100. With 163 the interval is 64 s, and governance replaced that validator as dead.
The rejoins that follow a muster wait too, so [a seating](muster-x31-a-seating-overtakes-the-rejoins.md) has that much longer to overtake them.
With 8 or more, a validator that has stopped voting (S2) waits for the next view (R3). After 40 power cuts that holds for 33 hours, unless a seat changes hands.
