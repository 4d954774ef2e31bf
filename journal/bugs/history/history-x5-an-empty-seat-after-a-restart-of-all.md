# A dead seat stayed empty after a restart of all while an archive was down (history-x5)

**How it showed.** An independent review let an archive sign and the logs be pruned, stopped the archive and a whole shard, and started six of its
validators again. All six held every block that the archive lacked. The seventh's seat was still empty an hour later, when the standby was
dismissed and the next one tried.

**The cause.** Validators did not store the archives' words. After a restart of all, the blocks that they had pruned looked like a hole, which the dead one might
be able to fill. So none reported that it held the unarchived blocks, and the rule of [history-x2](history-x2-the-last-holder-is-down.md) kept the seat.

**The fix.** Whenever the log may be pruned, the latest word of every archive goes into the next write, which is the one that lets the segments go. A restart
reads them back. The record is filed above the tip, so it goes only by a later pruning, which writes another.

**Test.** `a_dead_seat_is_filled_after_a_restart_of_all_while_the_archive_is_down`, in `governed/history.rs`.

**What it cost.** A new kind of record in the log, of about 100 bytes for each archive, at each new word and each snapshot. It shares a vote's sync.
