# `up` tended nothing until every validator was ready (admin-3)

**How it showed.** An independent tester of the operator's tools found it. With one validator paused from the start, a dead archive was not restarted, and a new standby was not started.

**Cause.** It waited for readiness first, without end.

**Fix.** It watches from its first moment, and a second thread waits to say `ready`.

**Cost.** Other events may now come before `ready`.

**Test.** `up_starts_a_standby_though_its_validators_never_get_ready` in `processes/up.rs`.

**It fails without the fix.** A review took out the second thread, and the standby was never started.
