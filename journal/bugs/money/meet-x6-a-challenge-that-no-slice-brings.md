# A dead standby kept governance's dead seat empty (meet-x6)

**How it showed.** In an independent review. As in [meet-x2](meet-x2-governances-seat-waits-for-itself.md), two liars in governance attest nothing and an honest one dies.
The standby that is chosen dies too, before it has caught up. The policy never dismissed it, so the seat stayed empty and no slice left governance.
It takes one more fault than progress is promised for.

**Cause.** Two fixes were written apart. A dismissal waits until three of a ledger shard have answered a challenge ([clocks-x2](../clocks/clocks-x2-old-reports.md)).
A shard that is well hears of that only by a slice, and no slice had five attestations.

**Fix** (G4, `validator/oversight/lookout.rs`). While that standby is silent, or its dismissal waits for answers, governance's validators probe every ledger shard.
The same probes show whether [answers were kept](../clocks/clocks-x2-old-reports.md#answers-that-were-kept). A validator that three probe asks for bulletins, and so hears the challenge.

**Test.** In `client/tests/governed/attesting.rs`, `a_dead_seat_of_governance_beside_two_liars_is_filled_though_its_first_standby_dies` waits in vain without the fix.

**Cost.** Seven probes a second to each validator of a ledger shard, for as long as that lasts. No format changes.
