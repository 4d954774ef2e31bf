# A validator that sends heartbeats and never votes keeps its seat (K65)

**Found by** a review of the documents. An independent tester showed it on real processes.

**How it shows.** With `dead_after_ms` at 10 s and a spare standby, none of 20 fares was fast after 90 s, and `status` exited with 0. A killed validator was replaced, and then all 20 were.
One that is mute from its start never catches up, and was replaced after 72 s.

**Cause.** `validator/src/membership/reporter.rs` judges absence by heartbeats and the peer's own word, and not by votes.

**Fix** (`consensus/src/replica/turnout.rs`). Each validator adds up for how long blocks have become final without a ballot of each peer. From 15 s on it reports that peer as absent, like one that is catching up.
`status` names it, and the policy replaces it. Its exit code stays 0, as with one dead validator.

Certificates alone would let a leader frame anybody, and would always miss the two slowest. So a validator that has been in none for 5 s sends a commit for its lock to all.
It can do that even if the leader sends it no proposal. Earlier builds do not, so the report waits for rules 6.

**What it cannot do.** A liar can show such commits and still give the leader nothing. Its peers see just what they see when a leader ignores an honest validator. That costs the fast path, which is not promised beside a liar.

**Cost.** A few additions for each final block. A signature, a sync and six messages every 5 s from a validator that certificates leave out.

**Tests.** `a_validator_that_sends_heartbeats_and_never_votes_…`, in `lab/src/sim/timed/bounds.rs`, was an expected failure. `validator/tests/sieges/mute.rs` has two leaders that try to frame a follower.
