# A restarted validator waited for a height that nobody had (agreement-5)

**How it showed.** Two validators were dead, and four crashed while the fifth was catching up. No fare was paid until the
fifth was restarted too. A liar could bring about the same.

**Cause.** The height to reach was fixed at the roll call. Its certificate was on no disk yet, so the peers lost it, and
they could not finalize that height again without the one that waited for it.

**Fix.** The target falls to what three peers claim now, or to what a certificate in hand proves (R2). The liar's way also
needs the fix of agreement-2, by which that certificate stays in hand.

**Tests.** `a_crash_does_not_leave_a_validator_waiting_for_a_height_that_its_peers_have_lost` and
`a_restarted_validator_does_not_wait_for_ever_for_a_height_that_nobody_has`, in the validator's `sieges`. The first fails without
this fix, and the second without that of agreement-2.

An independent review found that the first had come to pass without the fix too. It killed the validators one by one, and since R6 a survivor syncs
before it suspects, so nobody lost the certificate. It now kills them at one instant, and checks that they have lost it.

**Cost.** None.
