# The last holder of unarchived blocks is down, and is replaced (history-x2)

**Open.** A validator that has lost its disk votes again before it has backfilled, and nobody is told what it lacks. If that happens to
all but one of a shard's honest validators while an archive is behind, and the last is down for ten seconds, its seat goes to a standby at
once. Its folder still has the blocks, but nobody serves them. If its disk is lost too, they are gone.

**What was done.** [history-x1](history-x1-seats-changed-faster-than-copies-were-made.md) keeps replacements alone from bringing this about.
Never refilling a dead seat before the backfill would trade the shard's quorum for its history. The cure is for seated validators to report
what they lack, so that governance can count the copies. That was not tried.

**Test.** `the_last_holder_of_unarchived_blocks_keeps_its_seat_though_it_is_down`, in `governed/history.rs`, is expected to fail.
