# A stuck fare bars its card (clients-10)

**How it showed.** A gateway without an archive was away for 90 s. The card whose fare was under way got "tap again" at every tap,
for good, and its fare kept the gate from asking after later ones.

**Cause.** Take two worlds. In one the fare was lost; in the other it was paid, and the gateway keeps the receipt. The gate receives the same bytes
in both, since nothing proves that a transfer never ran. If it signs anew, the rider of the second pays twice. So it waited.

**First fix.** The gate said that the card was barred, and went on asking beside the taps. An archive settled a fare that was executed, and a trusted gateway or the
operator the rest. By default, then, any outage of over 90 s still barred each card that tapped in it.

**Fix.** The gate honours the fare: it gives the ride that the fare was signed for, in both worlds. [fares-in-doubt.md](../../decisions/fares-in-doubt.md) has the options.

**Tests.** In `crates/cli/tests/processes/example_gate.rs`, `a_card_whose_fare_was_lost_in_a_long_outage_rides_again_without_the_operator` and
`a_gateway_that_denies_fares_gets_none_signed_anew_and_only_so_many_rides_a_day`; their twins in `sdk/typescript/test/gate.test.ts`; `web/test/hearsay.test.ts`.

**Cost.** The operator loses an honoured fare that was not paid, up to 1,000 a day at a gate. A card is still barred beyond that, or if its fare's file is damaged.
