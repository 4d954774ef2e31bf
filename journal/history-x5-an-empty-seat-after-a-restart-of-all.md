# A dead seat stays empty after a restart of all while an archive is down (history-x5)

**Open.** An independent review let an archive sign and the logs be pruned, stopped the archive and a whole shard, and started six of its
validators again. All six held every block that the archive lacked. The seventh's seat was still empty an hour later, when the standby was
dismissed and the next one tried. The shard pays meanwhile, but can bear one fault less, and no other seat of it changes.

**The cause.** Validators do not store the archives' words. After a restart of all, the blocks that they pruned look like a hole, which the dead one might
be able to fill. So none reports that it holds the unarchived blocks, and the rule of [history-x2](history-x2-the-last-holder-is-down.md) keeps the seat.
Without that rule the seat is filled. The rule stays, since it keeps blocks from being lost, and this loses none.

**The way out.** The seat is filled once the archive signs again, or after `admin remove-archive`. Both were tried. The second lets
validators drop the blocks that only that archive lacks.

**The cure** is to store each archive's word before the log is pruned by it. There was no time to try that.

**Test.** `a_dead_seat_is_filled_after_a_restart_of_all_while_the_archive_is_down`, in `governed/history.rs`, is expected to fail.
