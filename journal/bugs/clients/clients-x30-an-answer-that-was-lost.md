# Commands succeeded though their answer was lost (clients-x30)

**How it showed.** An independent review sent each command's output to a full disk. `contacts`, `token add`, `history`, `balance` and others exited with 0, and said nothing.
So `ridgeline contacts > contacts && scp …` handed on an empty file, and a merchant's `history > file` listed no fare.

**Cause.** Every error in printing a result was ignored, so that a closed pipe could not turn a paid fare into a failure.

**Fix.** A command that is run for its output fails if that is lost. The others keep their exit code, which is the outcome, and warn. A closed pipe is ignored as before.

**Test.** `a_command_whose_answer_is_lost_fails_but_a_fare_stays_paid`, in `crates/cli/tests/processes/full_disks.rs`.

**Cost.** None.

**Review.** An independent review gave 17 commands a closed pipe and a full disk, and found no fault. With a closed pipe all exit with 0 and say nothing, except `feed` and `statement`, which stop with 1 as they did before.
