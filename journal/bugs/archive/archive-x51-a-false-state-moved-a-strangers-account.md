# A retired shard's false state moved the accounts of other shards (archive-x51)

**How it showed.** In the search for more bugs like [archive-x50](archive-x50-a-false-state-after-the-true-blocks.md). An archive with `--accept-gaps` has not heard that a shard has retired, and goes on from a thief's state of it.
In that state the shard holds a bucket that it never had. Even after the archive had ended the shard, that account's history lacked a later fare, and called itself complete, with no gap.
A true handover could also have the key of the thief's. Then every write of that shard failed, for good.

**Cause.** A row of `owners` does not say which shard wrote it. So the thief's handover counted as the true owner's. And the gap deleted the true owner's handover, as one that the later state disproved.

**Fix** (G2, `archive/scribe/gaps.rs`). Until a confirmed mark covers a gap, the handovers after it go into `owners_after_gaps`, which names their shard.
Readers use those rows only for a bucket that they have followed to that shard, and governance's owners replace them if the shard ends unproven.
A gap deletes a handover only if the genesis or an earlier handover shows that its shard held the bucket.

**Tests.** `a_false_state_does_not_move_the_account_of_another_shard` and `nor_does_it_delete_another_shards_handover`, in `archive/retirements.rs`.

**Cost.** Two more look-ups in a write that holds a handover. For about half a minute after a gap, each handover is a statement of its own. Neither was measured.
No table has changed, and an older reader understands the rows. Rows that a thief has left in a database before this fix are not mended.

**Review.** An independent review began 24 random histories in a SQLite database with the build before this fix, and finished them with this one. Every answer was the same as from this build alone.
It also saw both tests pass on PostgreSQL.
