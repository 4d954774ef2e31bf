# A `suspend` that `reopen` overtook said done (admin-12)

**How it showed.** An independent tester of the operator's tools found it. It exited with 0, and a fare was paid.

**Cause.** The later decision replaced the pending one, which then had no work left.

**Fix.** The command ends as `called-off` unless the network is as it asked. That is judged in the command, and not in governance's state, so it holds under all rules.

**Cost.** None.

**Test.** `a_suspension_that_a_reopening_overtakes_is_not_called_done` in `processes/interrupted.rs`.

**It fails without the fix.** A review took out that check, and the command said `done`.
