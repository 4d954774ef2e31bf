# Three keys forge a receipt, not five (clients-12)

**How it showed.** A leader keeps four honest votes for a block that a view change then drops. It is replaced, and the validator that
never saw the block turns. With the other liar, three keys complete seven votes: a transfer that expired verified as paid.

**Why no fix is possible.** Two quorums share only three members, and a vote cannot be taken back. A verifier that has not heard of the
replacement sees a certificate that is just like a true one.

**What was done.** The guarantees now say three keys for a false outcome of a signed transfer, and five for anything at all. A new client
([clients-17](clients-17-a-new-client-and-old-keys.md)) and a verifier that knows of the change
([clients-14](clients-14-offline-verify-and-old-keys.md)) refuse this forgery.

**Tests.** `three_keys_forge_no_receipt_…` in `client/tests/governed/old_keys.rs`. The one for a verifier with only the genesis is an
expected failure.
