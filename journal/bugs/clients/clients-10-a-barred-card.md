# A stuck fare bars its card (clients-10)

**How it showed.** A gateway without an archive was away for 90 s. The card whose fare was under way got "tap again" at every tap,
for good, and its fare kept the gate from asking after later ones.

**What is fixed.** The gate says that the card is barred. It goes on asking beside the taps, so no other card or fare waits. The scope
`pay` now looks a fare up, so an archive settles any that was executed. A gateway named as trusted, or the operator, settles the rest.

**What remains, and why.** With none of those, the card stays barred at that gate. Take two worlds. In one the fare was lost; in the other it was
paid, and the gateway keeps the receipt. The gate receives the same bytes in both, since nothing proves that a transfer never ran. If it
signs anew, the rider of the second pays twice. If it opens, the rider of the first rides without a receipt. A trial that signed anew after the
grace, and owed a ride later, was turned down for that reason. A proof of absence would be a new part of the protocol.

**Tests.** In `crates/cli/tests/processes/example_gate.rs`, `a_card_whose_fare_nobody_can_settle_is_told_so_and_holds_up_no_other`
passes, and `a_card_whose_fare_was_lost_in_a_long_outage_rides_again_without_the_operator` is expected to fail.

**Cost.** By default a fare that was lost now bars its card even where there is an archive, whose 404 used to free it.
