# Blocks that waited for room on a full disk counted as held (disks-x9)

**How it showed.** In an independent review of [disks-3](disks-3-a-restart-forgot-its-snapshot.md). A validator started on a full disk, and caught up in
memory. It told governance that it held every block that no archive has, and so counted among the three holders that let a dead seat be
filled (N3). A standby in that state said that it had caught up, and took the seat of a working validator. `status` showed both as active.

**Cause.** Those reports go by what the process has in memory. That used to be on disk within two seconds, or the process was dead. Since disks-3,
its writes can wait for ever. Signatures were not affected, since each waits for its own sync (S7).

**Fix.** Until its first write is synced, a process claims neither to hold blocks nor to have caught up, and its status says `catching-up`.
Only that first write can wait for room. A later one that fails ends the process.

**Tests.** `blocks_that_wait_for_room_on_a_full_disk_do_not_count_as_held` and `a_standby_whose_disk_is_full_gets_no_seat`, in the client's `governed`.

**Cost.** A validator that waits for room is not counted as a holder even if its log has all the blocks. So a dead seat may stay empty for longer.
