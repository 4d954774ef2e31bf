# Runs that repeated each other filled a newcomer's disk (archive-x26)

**Open** in part: liars can still waste room.

**How it showed.** In a test that was written with the fix for [archive-x21](archive-x21-a-liar-who-alone-has-a-base.md). Two liars answered each question of a backfill with one block that the standby lacked,
and many that it had. It stored every run. Its disk had room for three times the shard's whole log, and it refused transfers.

**The cause.** A run is stored whole, since only its last block has a certificate. It may reach up to 1,023 blocks above the hole.

**The fix.** Unless half of a run's bytes are unarchived blocks that the validator lacks, the run is charged to its peer. Each peer's share for such runs is a fifth of the room on the disk,
apart from its share for a base. A run that does not fit is still kept, but its peer is asked no more until the others have nothing left to give, and ten seconds have passed.

**What failed first.** Such a run was not kept. An independent review showed that one liar could then use up an honest peer's share, by giving all but the first block of each of that peer's runs.
If that peer was the last honest holder, the standby never got the rest, and the replacement waited for good. The standby cannot tell whether the earlier or the later of two runs that overlap is the liar's.

**Tests**, in `governed/history.rs`. `two_liars_whose_runs_repeat_each_other_neither_fill_a_newcomers_disk_nor_keep_blocks_from_it` fails without the shares.
`a_liar_cannot_keep_the_last_holders_blocks_out_by_making_its_runs_repeat` fails if a run that does not fit is dropped.

**What it cost.** Once an honest peer's share is used up, each of its runs that mostly repeats holds it up for ten seconds or more.

**What is left.** Each liar can waste its fifth, and send runs that repeat just under half of their bytes. While no honest peer gives the missing blocks, each can also add one run of up to 15 MiB every ten seconds.
That room comes back when the archives pass the validator's next snapshot. A full fix would store only the new blocks of a run, and serve them with the rest of it. That was not tried.
`two_liars_cannot_fill_a_disk_that_has_room_for_an_honest_backfill` is expected to fail.
