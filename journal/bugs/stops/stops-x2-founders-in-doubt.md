# A new or rescued shard waited for all seven, if its standbys had ever rebooted (stops-x2)

**How it showed.** Seven standbys whose machines had rebooted were chartered, and one of them died. The shard never started, and meanwhile no validator was replaced anywhere (G3).
A rescue with three such standbys stopped in the same way.

**Cause.** As in [stops-x1](stops-x1-a-newcomer-in-doubt.md), they were in doubt. Fewer than five worked, so only a muster could clear them, and that needs all seven (R6).

**What we did not do.** The charter could name each standby's nonce. But charters are in the directory and in warrants, so every client and verifier would have to follow.

**Fix** (R6, `validator/standby.rs`). A standby ends its doubt while it has no shard. It reports a nonce that its process drew, and asks governance's validators about it.
Each answers only if its final state holds that report, and lists the key as a standby without a shard. Five answers end the doubt, if those five still sit when it is given its shard ([stops-x20](stops-x20-old-keys-ended-a-standbys-doubt.md)).

One of the five is honest, so that state is final, and it is younger than the process. No key that has had a shard is ever free again. So this one has never signed, and its disk can lack no vote.
Nothing is written down, so a copy of the disk repeats nothing, and the next process asks again.

**Tests.** In `client/tests/governed/newcomers.rs`, `a_shard_is_added_from_standbys_that_have_rebooted_…` and `a_shard_is_rescued_by_standbys_…` fail without the fix.
`the_disk_that_a_founder_had_as_a_spare_…` fails if governance answers for a key that has a shard, if an old answer counts, or if four are enough.
`standbys_that_have_rebooted_found_a_shard_…`, in `cli/tests/processes/reboots.rs`, adds the shard with real processes.
`a_standby_that_follows_a_shard_…` fails if governance answers for one that is only assigned.
The tests of stops-x1 now drop these answers, so that their newcomer is still in doubt.

**Cost.** Two new messages between validators. A standby in doubt asks all of governance twice a second until it is cleared. A standby writes no bookmark, so after one reboot it asks at every start.
One that is given its shard before it has the answers, or that reboots later, is in doubt like any validator (agreement-1).

Five old keys of governance can give these answers, and its shard too, to a standby that has never heard that they left. If its disk is an old copy too, it then counts as a liar of its shard.
That thief could already have it erase its key (money-x26).
