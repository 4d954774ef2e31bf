# With `min_free_bytes = 0`, a start on a full disk exited (core-2)

**How it showed.** An independent tester of the core saw 48 restarts in a row end with "No space left on device", though the archive was back.

**Cause.** A start tried for room only if the disk reported less than `min_free_bytes`, which is never so at 0, or under a quota.

**Fix.** Every start tries the pages of its first write. If that finds no room, it sheds what it may, waits, and counts as low.

**A slip.** At first another error of that try left the log open for writes. The test of S7 caught it.

**Cost.** One more write and sync at a start.

**Test.** `a_start_waits_for_room_and_sheds_though_no_free_space_is_asked_for` in `store/tests/log.rs`.
