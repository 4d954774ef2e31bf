# A starved leader that is kept turns fares away (stops-x41)

**How it shows.** The leader and two followers stop for up to 150 ms at a time, and the timeout is 400 ms, so no leader changes. Of 45,004 fares at 7,500 a second, 1,320 are given up. No invariant is broken.

**Open.** Neither [allowing for the leader's stalls](../../decisions/pacing-by-the-run-queue.md#a-starved-leader) nor [waiting for starved followers](../../decisions/one-controller.md#followers-that-are-starved) cures it.

**Test.** The expected failure `a_starved_leader_that_is_kept_turns_no_fare_away`, in `sim/timed/starved.rs`. It was deleted when it failed, and is back with the same limits, load and seed.
