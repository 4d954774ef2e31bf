# A standby was ready with blocks that it had only in memory (history-x7)

**How it showed.** In an independent review of [archive-x26](../archive/archive-x26-runs-that-repeat-each-other.md). A standby's disk hangs while it backfills from the last holder of some unarchived blocks.
It said that it was ready, and the holder lost its seat. A crash of the standby would then have lost those blocks.

**Cause.** A backfilled block counted as held once its write was issued. Nothing waited for the sync.

**Fix** (N3, `validator/validator/oversight.rs`). Until every unarchived block that it has backfilled is synced, a validator reports neither that it is ready nor that it holds those blocks.

**Test.** `the_last_holder_keeps_its_seat_until_its_successor_has_synced_the_blocks`, in `client/tests/governed/history.rs`.

**Cost.** A standby is ready one sync later.
