# An upgrade went ahead past an old validator that was only slow (f8-archive-x3)

**Found by** a test that failed once on a crowded machine, and again when its processes were paused at random for 2 to 11 s. **Fixed.**

**How it showed.** `admin upgrade` warned that two validators of an old build were silent, and switched the rules for good. It should have refused.

**Cause.** Each validator got one hello, with 2 s to connect and 5 s in all.

**Fix.** A hello that times out is repeated for 30 s, or half of `--timeout`.

**Test.** `versions::an_old_validator_that_misses_a_hello_still_holds_up_an_upgrade`.

**Cost.** An upgrade waits that long for a host that neither answers nor refuses.

**The tests were wrong too.** With two seats dead, one took any moment without a quorum for a failure of `status`. Another did not allow `unknown` from a shard that was starved for all of `--timeout`. Both now wait for a shard that answers.
