# A back office could not look up its own close of a hold (tills-4)

**Found by** an independent tester of the clients. It got 403, so the outcome stayed unknown.

**Cause.** A close names no payee.

**Fix.** It goes by the payees of the authorization that it closes, as the list does, at the cost of one more query.

**Test.** The first of `crates/cli/tests/processes/archived_operations.rs`, for the payee and for a rival.
