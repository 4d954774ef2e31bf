# A false branch seated the true keys, and made money through a shard that heard everything (money-x35)

**How it showed.** In an independent review of [money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md). As there, two honest validators of B miss a replacement, and a third sees it and then loses its disk.
It keeps `acquaintances.json`. The key that has left and two liars lead those three onto a false branch. There they replay governance's true order, so the false branch seats the true keys, in the true epoch.

The two liars and those three are then five of the committee that sits. They made a fare final, and attested its credit. Shard A, which was never cut off, took it. The shards held 64,000,001 of a supply of 64,000,000.

**Cause.** The third validator remembered the keys, but not the block that had seated them. A committee was the same on both branches.

**Fix** (X5, `validator/validator/succession.rs`). A validator notes in `acquaintances.json` the last block of its own final log that changed a seat, before it attests anything for the new keys.
It attests nothing while its log lacks that block. If another block seats the same keys, it stops with "the shard has forked", so it gives that branch no vote either.

It does not wait for governance to list the change. So this also mends money-x32 for a disk that is lost before then.

**Tests.** In `client/tests/governed/standstills.rs`, `a_validator_that_has_seen_a_seat_change_hands_…` made money before. `nor_does_one_that_lost_it_before_…` is about the early loss,
and `control_an_emptied_validator_attests_again_…` shows that the wait ends. So does `a_survivor_that_remembers_the_start_of_a_rescue_…`, in `rescue.rs` there, for a block that has no certificate in the log.
From seed 5,810,000 on, the simulator keeps the file across restarts.

**Cost.** One more synced write of that file for each change of a seat. A validator that was itself misled into a false change remembers that one. An empty `data/` does not mend it: it stops, or attests nothing. Replace it.

**What remains.** A validator that has lost the file too, or has an older copy of it, still signs for the false branch. That now deceives only those who have not heard of the change: see money-x32.
