# Fares that are kept after an outage have honest leaders deposed (stops-x40)

**Found by** a review, and shown on the validator's stage.

**How it shows.** After an outage a shard forgets nothing for a while (M3). A follower suspects a leader under which the memory has grown by 100 s of the shard's rate (M8). At 60% of the rate, riders bring that in 167 s.
It costs one view change each time.

**Why it is open.** A liar can pay itself, so its transfers look like the riders'. To excuse growth after a stall would remove the bound just where it is needed.
Followers could relent once three leaders in a row have grown alike, since one of those is honest. At that load this would save two of five view changes, and it was not built.

**Test.** `an_honest_leader_is_not_deposed_for_the_fares_that_are_kept_after_an_outage` is an expected failure. Without the outage nobody is blamed.

**Looked at again, and left open.** To count only transfers that have not expired would pass the test, and let a liar fill 4 GB in the quarter of an hour after a stall. A leader that steps down just before the bound would be blamed by nobody, and cost the same change of view.
