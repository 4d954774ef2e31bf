# A kill while a fetched snapshot is saved stopped the shard for good (agreement-4)

**How it showed.** A liar served a true snapshot of a block that ended the epoch, and whose certificate only the liars had.
The validator was killed before it had saved the snapshot. No fare was paid again, not even after all five were restarted.

**Cause.** The voting state of the new epoch reached the disk before the snapshot did. Replay dropped the certificate for
want of its block, so the validator could sign in neither epoch, and the other four could not finalize without it.

**Fix.** The certificate is in the log. Replay keeps the highest one whose block it lacks, and agreement fetches that block
as for any other certificate (L4).

**Test.** `a_kill_while_a_fetched_snapshot_is_saved_does_not_stop_the_shard_for_good`, in the validator's `sieges`.

**Cost.** None.
