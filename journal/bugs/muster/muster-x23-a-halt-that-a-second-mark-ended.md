# A second mark made a rescue's newcomers refuse the survivors' snapshots (muster-x23)

**How it showed.** In an independent review, with no liar. A shard ran again just as its rescue was ordered, so its mark came off. The survivors halted, the charter was
made, and the shard was marked again. Two of the three survivors then lost their disks. The newcomers refused the third's snapshot as signed by retired keys, for good. One survivor that is down is enough for that.

**Cause.** Any change of the mark after the charter took the halt out of the directory, as if the new committee had run. The halt says whose snapshot a newcomer may take alone (G5). Without it three must offer the same one.

**Fix** (`governance/src/rescue.rs`). When governance marks a shard whose rescue still waits for the new committee's first block, it lists the halt again, under its old number.

**Test.** `newcomers_take_a_survivors_snapshot_though_the_shard_was_marked_again_after_its_charter`, in the client's `governed`.

**Cost.** One more version of the directory in that case.
