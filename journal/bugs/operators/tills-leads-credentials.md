# Four faults of credentials (tills-leads)

**How it showed.** Independent testers saw a JWT with a fraction in `exp` refused. They read that a gateway with an old list on its disk served before its first fetch; that a clock far ahead dropped live ids from the list for good; and that `revoke --from-file` of an old `credentials.csv` revoked the new credentials too.

**Cause.** `exp` was read as an integer. A start waited only for lists that it lacked. Dropped ids were kept nowhere. The file was read by its devices alone.

**Fix.** Fractions are dropped. A start waits for one fetch of every list. A list of up to 1,000 ids drops none; a longer one sets them aside in `lapsed.jwt`, and the next `revoke` under a right clock brings them back. A file whose devices and ids mean different things is refused.

**Left.** A new pod has kept no list, so it takes an older one if the server shows that. `credential check` names it.

**Cost.** A gateway starts 4 s later while an issuer's server hangs.

**Test.** `an_expiry_may_have_a_fraction`, and in `credentials`: `a_gateway_that_starts_with_an_old_list_…`, `a_clock_that_was_years_ahead_…` and `an_old_file_of_credentials_…`.
