# Waiting fares cut a long leader's timeout short (leaders-x2)

**How it showed.** With `leader_timeout_ms` at 10,000, all five honest followers suspected a leader within 9 s. Found by an independent review.
Operators could no longer make a slow network patient. Tests that set a long timeout, and assert that the view never changes, depended on the machine's speed.

**Cause.** The 2.5 s for which a follower carries fares to its leader ([known-1](known-1-a-leader-that-serves-only-its-followers.md)) took no account of the setting.

**Fix** (`validator/src/detours.rs`). It is at least three of the timeouts that are set, as for a forwarded entry that stays out. What a leader has taught its followers does not count.

**Test.** `fares_at_the_followers_do_not_cut_a_long_leader_timeout_short`.

**Cost.** None at settings up to 833 ms; the default is 200. Above that, a leader that fails its clients is borne for longer.
