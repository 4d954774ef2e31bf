# A lagging archive forbade a payee its mandate (tills-3)

**Found by** an independent tester of the clients. A good token got 403, which says that trying again does not help.

**Cause.** The payees are named by the operation that made the authorization. Not finding that was taken for "not a payee".

**Fix.** It first asks for the authorization itself, which fails as `behind` or `gap` if the archive cannot tell. That costs a query for each refusal.

**Test.** `a_payee_is_not_forbidden_an_authorization_that_the_archive_has_not_reached`.
