# Ctrl-C left a command unsaved, so it was done twice (admin-6)

**How it showed.** An independent tester of the operator's tools found it. A move of 1,000 buckets was interrupted, given again, and moved 2,000. Leads: `submit` exited with 1 while governance was down, and a draft could revoke the key that sent it.

**Cause.** The command was saved only after the wait, and no signal was handled.

**Fix.** It is saved before it is sent, and removed once its fate is known. SIGINT and SIGTERM end it as `unknown`, with the `submit` that finishes it. So does a `submit` that cannot reach governance. The guard for the own key stands where every command is sent.

**Cost.** One synced write for each command.

**Test.** `a_command_that_is_interrupted_before_its_answer_is_saved_and_can_be_finished` in `processes/interrupted.rs`.

**It fails without the fix.** A review took the saved file away at the signal, and `submit` did not find it.
