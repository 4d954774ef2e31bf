# Power cuts that were dated ahead counted against two seats (muster-x34)

**How it showed.** In an independent review of [muster-x33](muster-x33-the-last-two-that-saw-the-power-cuts.md), on one chain. Every seat rejoined 34 times, as after so many power cuts, while block time was an hour ahead.
The time was put right, and all rejoined once more. The shard asked governance to replace the first two. No answer was wrong.

**Cause.** A seat's rejoins do not count while its last one is dated in the future (L6), and its next rejoin brings them all to the present.
So the first two seats to rejoin had 35, and shared them with nobody (G4).

**Fix** (G4, `chain/epoch.rs`). Rejoins that are dated in the future count among those that three seats share.

**Test.** In `chain/tests/chain/epochs.rs`, `power_cuts_that_clocks_have_dated_ahead_are_still_shared` fails without the fix.

**Cost.** All validators must share the rule. No format changes. Time forgives no such rejoin until its date has come or its seat rejoins again.
Until then a liar may keep as many more as the honest seat with the most.

**Review.** An independent review saw the test fail without the fix. In 60 random runs of 45 power cuts, with block time jumping ahead and back by up to 100 hours, no sound validator was reported.
