# A gateway's false 404 made a gate charge again (clients-2)

**How it showed.** A gateway kept a receipt to itself, and later said 404. The gate signed a second fare.

**Cause.** A 404 has no proof, and the gate believed it of any gateway.

**Fix.** "Never executed" settles a fare only from a gateway that the operator has named as trusted.

**Test.** `only_the_gateway_that_the_operator_names_is_believed_that_a_fare_never_ran`.

**Cost.** See [the page of the rule that it shares](clients-1-one-ride-two-charges.md).
