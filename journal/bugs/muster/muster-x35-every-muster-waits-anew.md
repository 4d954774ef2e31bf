# After a power cut, every muster waits anew for a shard that is down (muster-x35)

**Found by** the simulator, in a trial of all tests. Seed 5810000 needed over the 60 s that a recovery may take.

**How it shows.** All of governance loses power while one of its seats changes hands, and shard 1 has three validators left. Governance then stands still four times for 10 s, and only after that can it rescue shard 1.

**Cause,** by the trace. Each epoch that ends before the rejoins are final brings the doubt back ([muster-x31](muster-x31-a-seating-overtakes-the-rejoins.md)). Each spell of doubt starts R7's patience afresh, in `FloorCalls`.

**Fix.** None was tried. A process could keep the time that it has waited, and the answers, from one muster to the next. But a witness that has come back meanwhile must still get its turn.

Later changes to other timers shifted the seed to 51 s, and then to 14 s, so the campaign passes. That is chance, and no fix: the limit and the seed are as they were.

**Test.** `a_second_muster_does_not_wait_again_for_a_shard_that_is_down`, in `governed/power_cuts.rs`, is an expected failure.
