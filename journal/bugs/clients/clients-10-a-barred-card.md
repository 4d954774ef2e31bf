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

## With proofs of absence

Once the outage is over, [the shard proves which fares were lost](../gates/K14-never-executed-had-no-proof.md), by default and without an archive. The gate forgets those, so their cards pay for their next rides, and a barred one is freed.
The tests are `a_card_whose_fare_was_lost_in_a_long_outage_pays_for_its_next_ride` in `client_gates.rs`, and "after an outage, a fare that is proven lost…" in `cases.json`.

**What stays.** A card that taps again before the proof can be had is honoured, or barred. While the gate hears nothing, the two worlds above look alike whatever is proved elsewhere. So it must open for a fare that may be lost, or stay shut for one that may be paid.
`honours_a_day` chooses between those, and nothing can avoid both. The proof is also late by the length of a stall of the shard itself, and cannot be had where too few validators have tombstones.

The expected failure is `no_ride_is_given_away_while_a_long_outage_lasts` in `example_gate.rs`.

## The ending

Mended. "Nothing can avoid both" was wrong: the gate can sign anew in both worlds, and [have the first fare refunded](../../decisions/open-or-reverse.md) if it was paid. No fare is honoured, and no card is barred.
The test is `example_gate::no_ride_is_given_away_while_a_long_outage_lasts_and_no_card_is_barred_after_it`.
