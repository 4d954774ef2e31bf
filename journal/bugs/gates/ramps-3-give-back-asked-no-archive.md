# `give-back` asked no archive (ramps-3)

**Found by.** An independent tester of `give-back`.

**How it showed.** A gate lost a fare's answer. If that fare was declined, or its rider was moved later, `give-back` said "perhaps paid" and exited with 6 for ever, though `lookup` knew the outcome.

**Cause.** It asked only the validators. They attest no decline, and nothing that an earlier owner of the account has forgotten.

**Fix.** Past a fare's grace, it also asks the archive for the receipt, which is verified as `lookup`'s is. The archive's "not found" is no proof, and settles nothing.

**Cost.** A database that does not answer takes 3 s, once in a run, which can pass `--timeout` by as much. It needs the database itself, and asks no gateway.

**Test.** `give_back_settles_a_fare_whose_outcome_only_the_archive_knows`. Its fare ran as expired, which the validators attest as little as a decline.
