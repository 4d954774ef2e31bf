# An owed ride went to whoever showed the card's address (gate-x1)

**Found by.** An independent tester of the SDKs, by reading.

**How it showed.** The gate opened without a signature, so the true rider would pay again.

**Cause.** Only a new fare made the card prove that it has its key.

**Fix.** For an owed or honoured ride, the card signs a fare with a new nonce that expired in 1970.

**What else was tried.** On paper. Signing the kept fare again gives the same signature, which the gateway has seen. A bare challenge needs a new method in every signer, which must never sign a hash that it is handed.

**Cost.** One more signature for such a ride. A signer that judges expiries must accept this one. Whoever shows an address can still make the gate send that card's withdrawn fare while it lives; the ride is then owed to the true card.

**Test.** In `crates/cli/tests/processes/client_gates.rs`, `an_owed_ride_goes_only_to_whoever_has_the_key_and_showing_that_costs_nothing`; its twin in `sdk/typescript/test/operations.test.ts`.
