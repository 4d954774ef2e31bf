# Tests of backups took a block that is known for one that is written (disks-x30)

A validator writes a block before it votes for it (S7). One that it has only fetched waits for its next write, for up to 2 s.
So a validator that lags knows of blocks that are not on its disk yet. `backup` was right each time.

**How it showed.** With seat 3 slowed down, `a_validator_whose_disk_does_not_yield_its_state_is_not_backed_up` got a backup although
it had damaged every snapshot.

**Cause.** It took the loss of the log's first segment for the loss of the first block. But a validator that starts late may write its
first blocks in one batch, which is too large for that segment. The log was then still whole, and needed no snapshot.

**Fix.** The test waits until all seven have signed, and then until every segment that seat 3 had at that moment is gone. It waits for
all seven once more before the kill, since a snapshot that is fetched and not yet saved would fail its first backup (disks-6).
No assertion has changed.

**Shown** by starting seat 3 only after 450 fares. Before, 17 of 20 runs failed. After, none of 20.

**A second test,** `a_backup_taken_under_load_…`, assumed that a validator has written a block once it knows of two later ones. It failed
with "the backup reaches 33, and the validator had reached 36". Now it also waits until all seven have signed a later block, and the
backup must reach the same height as before. With each wake-up of seat 3 delayed by up to 1.5 s, for 6 s in every 8, it failed
in 6 of 20 runs before, and in none of 20 after.

**A third,** `a_backup_that_is_damaged_or_unfinished_…`, made the same assumption, and a backup of no block has nothing to damage.
It has not been seen to fail. It now waits for all seven too.

**As strict.** An independent review put bugs back. Without the check of disks-6 the first test fails, and the second fails if `backup` leaves
out the log. [The guide](../../../docs/deploying.md#backups) now says that a backup may end below the height that `status` has shown.

**Cost.** None to the system.
