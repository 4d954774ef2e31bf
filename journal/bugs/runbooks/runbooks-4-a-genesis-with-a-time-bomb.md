# A genesis with a time bomb passed the ceremony (runbooks-4)

**How it showed.** A genesis whose directory had the version 2^64 − 3 passed `deploy check`. At the third change of the directory, the
validators aborted, and did so again after a restart.

**Cause.** `Genesis::validate` did not look at that version, and every change adds 1 to it.

**Fix.** It must be 0.

**Test.** `each_flaw_of_a_genesis_is_named` in `protocol`.

**Cost.** None: every true genesis has 0.
