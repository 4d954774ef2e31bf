# `credential check` passed for a gateway that lacked the revocation (depots-2, turnstiles-2)

**How it showed.** Two independent testers put an issuer's folder back from a backup, revoked a gate, and did not publish the list. The check exited with 0, and the gate paid on.

**Cause.** It compared numbers, and a restored folder uses them again.

**Fix.** It compares a checksum of the list, as `token check` does.

**Cost.** None.

**Test.** `a_check_names_the_gateway_that_has_not_been_served_the_latest_list`, whose last step failed before.
