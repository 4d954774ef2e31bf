# Whoever showed a card's address could have its withdrawn fare sent (gate-x4)

**Found by.** A review of [gate-x1](gate-x1-an-owed-ride-for-anybody.md).

**How it showed.** A rider is sent to staff, and the gate is mended within the fare's 30 s. A stranger shows the card's address, and the rider is charged.

**Cause.** The gate settled a card's earlier fare before anything was signed.

**Fix.** While a withdrawn fare is live, both gates first have the card show that it has its key.

**Cost.** In Rust a card signs once at each tap. So if that fare does not cover the ride, the rider is told to tap again.

**Test.** `a_stranger_who_shows_a_cards_address_gets_no_withdrawn_fare_sent` in `crates/cli/tests/processes/client_gates.rs`, and its twin in the SDK's `gate.test.ts`.
