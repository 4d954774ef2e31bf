# After a muster up to an epoch's end, the signed height was too low (muster-x21)

**How it showed.** In the story of [muster-x20](muster-x20-a-half-cleared-survivor.md), before the rescue. Six of the new committee took part, and said that they had signed
nothing above the old epoch's end. Four of them had signed the fare, two blocks or more above it. Five such words are what an archive needs to say
"not found", so one that had the new epoch's first block and not the fare's would have denied a final fare. The statuses were seen; no archive was run.

**Cause.** The signed height was that of the adopted blocks, though such a muster says nothing of later epochs.

**Fix.** Until it has a lock on another block, or leaves the epoch, such a validator gives the greatest height. In the next epoch it is in doubt, and its word does not count.

**Test.** `a_disk_that_is_cleared_only_up_to_an_epochs_end_does_not_say_how_high_it_has_signed`, in the client's `governed`.

**Cost.** Its word does not count towards "not found" until its shard has opened a view, or finalized that end.
