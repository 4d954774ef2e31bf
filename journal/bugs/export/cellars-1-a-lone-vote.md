# An export counted a dropped block, by one crashed leader's vote (cellars-1)

**How it showed.** An independent tester of the fix of depots-1 left only the disk of a leader that had crashed with its last proposal. The others had gone on. A rider who had been told `expired` was charged, and a final fare had no row.

**Cause.** One vote was half of the one backup that held the parent.

**Fix.** Votes count only if three backups end there, since the other four are no quorum. With fewer, the shard is listed as `blocks-lost`. Holding the block's credits against their receivers would miss a fare within the shard.

**Cost.** With one or two disks of a shard, its last final fares are listed as lost, and not counted.

**Test.** The case "the other five may have gone on" in `export/src/voted.rs`. It replaces one that expected a lone vote to count.
