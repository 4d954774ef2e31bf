# A validator that sends heartbeats and never votes keeps its seat (K65)

**Found by** a review of the documents. An independent tester showed it on real processes.

**How it shows.** With `dead_after_ms` at 10 s and a spare standby, none of 20 fares was fast after 90 s, and `status` exited with 0. A killed validator was replaced, and then all 20 were.
One that is mute from its start never catches up, and was replaced after 72 s.

**Cause.** `validator/src/membership/reporter.rs` judges absence by heartbeats and the peer's own word, and not by votes.

**Fix.** None has been made. It must report a seat whose votes are long missing, without letting a lying leader frame an honest one.

**Test.** `a_validator_that_sends_heartbeats_and_never_votes_…`, in `lab/src/sim/timed/bounds.rs`, plays both on the virtual clock. The killed one passes, and the mute one is an expected failure.
