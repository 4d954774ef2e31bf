# A backup of nothing was reported as a success (disks-6)

**How it showed.** With a flipped bit in the snapshot, `backup` at height 42 exited with 0: "up to height 0".

**Cause.** It checks the copy with the start-up code, which passes over a bad snapshot.

**Fix.** The copy must yield every height that its log calls final, and that of its snapshot. That also catches a snapshot
that is missing, and a hole in the log above it. A copy of a log that is being written can have a hole near its end with no
fault at all. So one that falls short is made once more, and the second must yield what the first named.

**Test.** `a_validator_whose_disk_does_not_yield_its_state_is_not_backed_up`, on real processes. The test of other versions
had left a snapshot of junk in place, and expected a backup to succeed. It now expects the refusal, and success once the junk is gone.

**Cost.** Under load, a backup now and then takes twice as long. One fails while its validator has fetched a snapshot and
has not saved it yet.
