# An honest leader that gates could not reach was kept (known-2)

**How it showed.** At 1,250 fares a second on real processes, none of 12,541 fares got a receipt.

**Cause.** Followers judged the leader only by the 16 transfers that each had with it, and those were served.

**Fix.** A follower suspects a leader to which it has had to carry fares for 2.5 s (L3).

**Test.** `a_leader_that_the_gate_cannot_reach_does_not_starve_the_shard`.

**Cost.** See [the page of the rule that it shares](known-1-a-leader-that-serves-only-its-followers.md).
