# A revoked credential or a removed token works at a gateway that lacks the new file (K32, K33)

**How it showed.** A review listed both. Nothing showed a gateway with an old copy of the tokens, or one whose issuer's server had an old list. One that could not read its tokens raised no alert.

**Cause.** Both commands edit a file, and know no gateway.

**Fix.** Gateways show their tokens' checksum and each list's number. `token check` and `credential check` compare those with the files, and fail by naming each gateway that differs or is silent. `TokensUnreadable` pages.

**Still open.** `token remove` and `credential revoke` themselves exit with 0. The file is copied or published only after they end, so they would have to fail every time. A gateway could refuse all devices once its list is old, but an issuer's web server would then close every gate, and an old copy looks like a current one.

**Cost.** None.

**Test.** `tokens::a_check_names_…` and `credentials::a_check_names_…`, each with an expected failure, and the rehearsal in `deploy/check`.

**A review checked that argument.** It holds for the commands, and for a file of tokens, which has no date. It does not show that no fix exists: a list could carry a signed expiry, so that an old copy would not look current.
That costs an issuer that must sign again and again, and every gate when it does not. The promises are only for a gateway that can fetch the list or read the file, so this is a choice within them.

**Second fix.** The commands that take access away do that check themselves, given `--check` or `RIDGELINE_GATEWAY_MONITORS`. With neither they say `unknown` of the gateways, and still exit with 0.
Exiting with 6 there would do harm: `revoke && publish`, as scripts have it, would never publish. The tests are `a_removal_fails_and_names_…` and `a_revocation_fails_and_names_…`. The two expected failures stay, for a command that is given no gateways.

**An independent tester of that** (wages-9) had the check fail since the gateway had skipped to a later edit. It now reads the file at each look. The test is `a_removal_is_confirmed_by_…`.

**The next tester** (counters-2) put the older file back during the wait, and the check said `done`, since the gateway had what the file now held. A later file counts only while it lacks the token, or revokes all that the signed list does.
The tests are `a_removal_is_not_confirmed_by_…` and `a_revocation_is_not_confirmed_by_…`.

**Ending.** Without gateways they now exit with 6 ([why](../../decisions/checked-successes.md)). The two expected failures are ordinary tests. A gateway that lacks the file still takes the token, and no command calls that a success.
