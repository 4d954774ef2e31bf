# `cancel-moves` does not call off the rest of a step that was cut short (moves-x3)

Found by an independent tester's reading of [moves-x1](moves-x1-a-steps-balances-go-in-one-block.md)'s fix.

**How it shows.** Under rules 7 an old owner cuts a heavy step short, and operators cancel the move. The buckets of that step which it kept still move, against P139. They are fewer than 1,024, and no money is at risk.
They are also ordered without the checks that a step has, so even if the new owner has just been marked as stalled.

**Cause.** `on_holds` keeps the rest as under way, and orders it at once. Before rules 7 the whole step went at once, so no more buckets escape a cancellation than did then.

**A fix** would put the rest back among those that wait, unless the move was cancelled meanwhile. That changes how governance's blocks execute, and so needs new rules.

**Test.** `a_cancellation_calls_off_the_rest_of_a_step_that_was_cut_short`, in `chain/tests/chain/departures.rs`, is an expected failure.

**Mended** (rules 8). The rest goes back among those that wait, unless its move was cancelled. A move has no room for a flag, so a total of zero says that. Our first fix missed that the command did nothing at all while no bucket waited. The test is an ordinary one.
