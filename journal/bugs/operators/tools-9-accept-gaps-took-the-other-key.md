# The runbook's `archive --accept-gaps` took the other archive's key (tools-9)

**How it showed.** An independent tester of the operator's tools ran it beside a second archive. It stopped with "two keys on one database".

**Cause.** The step named the database and not the key, which defaults to the first archive's.

**Fix.** The step names `--key`.

**Cost.** None.

**Test.** `two_archives::the_runbooks_command_for_a_gap_…` runs the runbook's own line.
