# `roll` waited for ever for its restart command (runbooks-9)

**How it showed.** With `ssh` to a frozen host, `roll --timeout 3` never ended, while governance stayed paused.

**Cause and fix.** The wait for the command had no limit. Now `--timeout` applies to it too. Its shell is killed, and the error says that
what the shell has started may still run. A process group of its own would end that too, but would keep `ssh` from asking at the terminal.

**Test.** `a_command_that_does_not_return_stops_it_after_its_timeout`.

**Cost.** A restart command that needs more than 120 s needs a larger `--timeout`.
