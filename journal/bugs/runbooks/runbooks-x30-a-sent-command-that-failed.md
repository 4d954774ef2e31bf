# `admin` said "failed" of a command that could still be decided (runbooks-x30)

**How it showed.** An independent review stopped governance between a command's plan and its sending, on a machine whose disk was full. `admin` exited with 1, and not 6.
A script then gives the command anew. If the first was decided meanwhile, a move is made twice, or a second shard is added.

**Cause.** A command whose fate is unknown is saved, for `admin submit`. An error in saving it ended `admin` as any error does. A read-only folder did the same.

**Fix.** It ends as unknown either way. Without a file it prints the command's expiry, after which `admin decisions` tells.

**Test.** `a_command_that_was_sent_is_unknown_though_it_cannot_be_saved`, in `crates/cli/tests/processes/full_disks.rs`.

**Cost.** None. With `--json`, `file` may now be null.

**Review.** An independent review ran that case again, and found no path from an unanswered command to exit code 1.
