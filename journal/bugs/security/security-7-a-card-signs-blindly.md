# A card that was built to the SDK signed blindly (security-7)

**How it showed.** One tampered gate could empty every card that tapped it.

**Cause.** A `Signer` was given only a hash, so it could not see what it signed.

**Fix.** It is given the transfer, and no hash. `Wallet` works out the id itself, and the SDK exports the codec `Transfer` for cards that do.
What a card refuses is its maker's choice.

**Tests.** `sdk/typescript/test/signer.test.ts`.

**Cost.** A change of interface: a signer that was written for the hash no longer compiles.
