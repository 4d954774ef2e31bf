# `up` left the validators down that had stopped to be started anew (depots-5, ledgers-2)

**How it showed.** Two independent testers ran `up` while reads failed for 3 s. All seven of the shard then exited, as [links-1](../disks/links-1-a-read-error-that-had-passed.md) has them do, and stayed down.

**Cause.** The runbook named `up` beside systemd, but `up` restarts no validator.

**Fix.** Such a validator exits with 11, and `up` starts it again. Others that die still stay down, since the tutorial kills them to show that the shard goes on.

**Cost.** None.

**Test.** `up_starts_the_validators_anew_that_stopped_since_their_files_can_be_read_again`, which failed before.
