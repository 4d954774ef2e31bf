# The mark of an old copy stayed, or was forgotten (disks-8)

**How it showed.** A backup made of a standby was restored after it had taken a seat. It rejoined, and at its next restart
it needed another rejoin: with two others down, no fare was paid. And `--restored-backup` was forgotten if the process ended
before its first write.

**Cause.** The mark was moved into the log only at the start, and a standby writes no log then. The flag was never stored.

**Fix.** The flag makes the mark at once. The first write, whenever it comes, says that the validator is recovering, and
removes the mark.

**Tests.** `a_backup_of_a_standby_that_has_taken_a_seat_since_needs_only_one_rejoin`, with real processes, and
`the_word_that_a_backup_was_restored_outlasts_a_start_that_fails`, in the node's `sockets`.

**Cost.** None.
