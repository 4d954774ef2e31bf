# One gate used up the refund limit, and its credential's bounds were ignored (U13, f8-gateway-7)

**Who found it.** Independent tests of the refund service.

**How it showed.** A stolen gate paid five fares of 10,000 and reported them, at no cost to itself, and honest reports then waited a day. A credential with a `max_amount` of 500 had 9,000 refunded.

**Cause.** The route checked only the scope, and all tokens drew on one limit.

**Fix.** A credential's payees and amount bound what it reports, and an issuer's bounds hold for such credentials. A token must leave the others as much of the card's limit as it has taken in this period.
That needs no setting and no count of gates. Each service counts in memory, so a second service or a restart gives a thief half of the rest, and never all.

The first fix took a hold's report for free, though [the refund of its captures](U4-a-captured-hold-was-called-released.md) is not. An independent test took 4,900 of 5,000 that way (f8-porters-8). The till now reserves the sum that it is about to pay.

**Tests.** `paid_back::nor_can_it_by_a_hold_…`, `paid_back::one_gate_cannot_use_up_…`, `paid_back::a_credentials_bounds_hold_…`, and the unit test in `refund_shares.rs`.

**Cost.** One read of the merchant's account for each report. Gates that share one token get half of the limit.

**What stays.** A gate can undo a fare that had its ride, since only the gate knows.
