# A bookmark that a move leaves behind vouches for an old folder (muster-3)

**Open. No fix is possible.** The other half of this bug, a stale bookmark that condemned the newest disk, was fixed with [agreement-1](../agreement/agreement-1-old-disks.md).

**How it shows.** A validator moves to another host, and votes there. It then falls back to the folder that it left on the first host, which has not rebooted.
The bookmark there matches that folder, so the validator signs as if it had never been away. It counts as a liar.

**Why no fix is possible.** One host cannot know what a key has signed on another. Its folder and its memory are just as after an ordinary restart.

**What to do.** [Delete the bookmark](../../../docs/deploying.md#bookmarks) when a validator or a pod leaves a host.

**Test.** `a_bookmark_that_a_move_left_behind_does_not_vouch_for_the_folder_beside_it`, in `validator/tests/sieges/musters.rs`, is an expected failure.
