# A leader that was 170 ms late was kept (known-11)

**How it showed.** On real processes, 1,829 of 40,242 fares ended as unknown, and the view never changed.

**Cause.** The leader refused fares as `busy`, and its followers did not count that against it.

**Fix.** Clients show such fares to the followers, who then depose the leader (L3). The same run now left 9 fares unknown, with two view changes.

**Test.** `a_leader_that_is_170_ms_late_is_succeeded`, in `client/tests/unnoticed.rs`. Without the followers' rule that leader is kept to the end.
In simulated time it refuses no fare for good, so the unknown fares have been seen only on real processes.

**Cost.** See [the page of the rule that it shares](known-1-a-leader-that-serves-only-its-followers.md).
