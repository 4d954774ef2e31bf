# A full access key kept a restarted gateway out (U14)

**Found by** a review, and reproduced by an independent test. It came with [the fix for spinning gateways](../../decisions/a-full-access-key.md).

**How it showed.** Beside 70 gateways on its key, a restarted one paid 0 of 10 fares, and `pay` exited with 6.

**Cause.** A validator gave a newcomer only the place of a dead link.

**Fix.** A client that was told `Full`, and has an operation under way, says `Insist` in its next hello, at most once a second. The validator then closes the quietest link of that key, from the host that has the most.
Idle clients never insist, so nothing spins. A validator of the last release answers `Mismatch`, which counts as `Full`.

Letting any newcomer in at a slow rate was considered. Idle clients would win most of those turns, and every gateway's links would keep breaking.

**Tests.** `a_client_that_insists_…` in `net/tests/links.rs`. In the suite `security`, `callers::a_gateway_too_many_…` and `a_restarted_gateway_pays_…` replace two tests which asserted that such a gateway is not ready.

**Cost.** A thief of the key can close its holders' links again, mainly while its host has fewer of them than another. Each then costs a handshake, and up to a second.
