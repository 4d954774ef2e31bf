# Two flooding liars on a busy machine have honest leaders deposed (K63)

**Found by** the lab's test of floods, at a load of 170 on 32 cores: four leaders were deposed, and 58 fares told `busy`. The test was then given the machine to itself, which a review called a weakening.

**Cause.** With two followers gone, any leader needs the slowest of the rest, so followers give it about a second for a block. But they judged that by silence, and liars that flood are heard all the time, though they never vote.

**Fix.** A peer that exceeds a ration (M7) counts as gone for 1.25 s. If two followers do, they are the shard's two faults, and the leader is honest.

**Result.** Both tests of floods share the machine again. They passed three times of three, side by side on four cores of a machine at a load of 215 to 230. Every fare was paid.
Those runs still had up to two changes of view each, and waits of up to 2 s. A leader that is flooded itself does fall silent; whether that was the reason was not read off the logs.

**Cost.** A look-up for each message that is dropped.

**Test.** `two_flooding_liars_and_a_follower_that_lags_for_it_depose_no_leader`, in `validator/tests/stories/floods.rs`.

**Seen to fail** without the fix: it ended in view 7.
