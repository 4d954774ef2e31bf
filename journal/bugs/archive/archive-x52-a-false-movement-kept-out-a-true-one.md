# A false movement kept another shard from being archived (archive-x52)

**How it showed.** As [archive-x51](archive-x51-a-false-state-moved-a-strangers-account.md). The thief's blocks change the balance of an account that the retired shard never had.
Another shard later changes that balance at the same height. Every write of that shard then failed, for good, and its validators kept its blocks until their disks were full.

**Cause.** The key of a movement does not name its shard. The thief's rows were hidden, but still had their keys.

**Fix** (G2, `archive/scribe/`). A write that is tried again first deletes the rows that have the keys of its movements, if they are among the hidden rows of an ended shard.
To find all such rows when the shard ends would take a scan of the whole table.

**Test.** `nor_do_its_movements_keep_out_another_shards`, in `archive/retirements.rs`.

**Cost.** The write that meets such a row fails once, and until the retired shard is ended it goes on failing.
After any failed write, an archive that has such hidden rows makes one more statement for each movement and each such shard. That was not measured. No table has changed.

**Review.** An independent review made every write count as a retry in 24 random honest histories with gaps and a retirement, and no row was deleted.
It found that the same clash in the other order stopped the retired shard from being ended: [archive-x53](archive-x53-a-false-block-that-could-not-be-written.md).
