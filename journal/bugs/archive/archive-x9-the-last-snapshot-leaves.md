# The last state from which unarchived blocks go on left with its disks (archive-x9)

**How it showed.** In a test of the fix for [archive-x2](archive-x2-a-gap-that-is-too-wide.md). An archive was behind, and every validator of a shard was replaced or lost its disk
meanwhile. They still had the blocks that it had not signed for, but no state to execute them on. Had the archive then lost its database, those blocks would have gone into the gap.

**The cause.** A newcomer backfilled the blocks above the archives' height, and not the snapshot below them.

**The fix.** A validator keeps a **base**: a snapshot that the archives have passed, or the shard's opening, with every block after it. One that has none asks its peers for their oldest
snapshots, and tries the newest of those first. It backfills down to that height, checks the snapshot's block against the hash in the next, and only then fetches and saves the rest. If no peer has one, it backfills from the first
block. A standby reports that it is backfilling until it has a base, or has tried every offer once, or has waited three minutes for the blocks after one. After that it tries again every minute.

**Tests.** `a_snapshot_below_the_unarchived_blocks_outlasts_the_loss_of_all_seven_disks_in_turn` and
`a_shard_that_has_no_snapshot_yet_keeps_its_first_blocks_through_the_loss_of_all_seven_disks_in_turn`, in `stories/backfilling.rs`, and
`a_base_outlasts_seven_replacements_though_two_liars_offer_a_false_one_or_none`, in `governed/history.rs`.

**What it cost.** Two messages between peers, `WantBase` and `Base`. Where an archive is listed, a newcomer fetches a second snapshot and up to 256 MiB more of blocks, at about 10 MB a second, and a
planned replacement waits for that. It holds that second state in memory until it is saved. If no honest peer has a base, it fetches all that its peers retain ([archive-x10](archive-x10-a-liars-very-old-base.md)).
The state is restored on the voting thread, a part at a time. With 625,000 accounts, on a busy machine, the slowest of 161 parts took 14 ms, and the last step 30 ms. The rest was not measured at rush hour.

**Its limit.** A base goes with the last disk that holds it, as blocks do ([history-x2](../history/history-x2-the-last-holder-is-down.md)). Unlike them, it keeps no seat for a holder that is down, and `backup` copies only the newest snapshot. It is needed only if
every archive has lost its database too (promises-8).

A validator that is restored from a backup fetches a base from its peers, as a newcomer does (`a_base_outlasts_seven_backups_that_are_put_back_in_turn`). A kill between saving a snapshot and pruning only leaves an
older one on the disk until the next pruning (`a_kill_between_saving_a_snapshot_and_pruning_loses_no_base_and_keeps_no_old_one_for_good`).
