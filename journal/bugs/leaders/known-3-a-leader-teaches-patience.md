# A leader that served a few of the fares was kept (known-3, agreement-8)

**How it showed.** A leader paused twice, and then took only what was forwarded. Of 21,600 fares, 684 got receipts.

**Cause.** Its own pauses raised the timeout by which followers judged it, and they judged it by 16 transfers each.

**Fix.** A follower suspects a leader to which it has had to carry fares for 2.5 s (L3), whatever that leader has taught it.

**Test.** `a_leader_that_teaches_its_followers_patience_cannot_starve_the_shard`.

**Cost.** See [the page of the rule that it shares](known-1-a-leader-that-serves-only-its-followers.md).
