# Runs that repeated each other filled a newcomer's disk (archive-x26)

**How it showed.** In a test that was written with the fix for [archive-x21](archive-x21-a-liar-who-alone-has-a-base.md). Two liars answered each question of a backfill with one block that the standby lacked,
and many that it had. It stored every run. Its disk had room for three times the shard's whole log, and it refused transfers.

**The cause.** A run is stored whole, since only its last block has a certificate. It may reach up to 1,023 blocks above the hole.

**The fix.** Unless half of a run's bytes are unarchived blocks that the validator lacks, the run is charged to its peer. Such runs from one peer take at most a fifth of the room on the disk.
That share is apart from the one for a base, and no other peer can spend it.

**Test.** `two_liars_whose_runs_repeat_each_other_neither_fill_a_newcomers_disk_nor_keep_blocks_from_it`, in `governed/history.rs`, fails without the fix.

**What it cost.** An honest peer's run can repeat blocks too, as at the end of a hole. It waits until there is room for five times its size, and more if that peer has been charged before.
Each liar can still waste its fifth, and send runs that repeat just under half of their bytes. That room comes back when the archives pass the validator's next snapshot.
