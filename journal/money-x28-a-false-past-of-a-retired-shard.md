# The last keys of a retired shard can give an archive a false past (money-x28)

**Open.**

**How it shows.** A shard retires before an archive has its blocks. That takes an archive that is new or not listed, or `--lose-history`. A thief has five of the shard's last keys, and answers at one of its addresses.
The archive knows of the retirement, and stores the thief's blocks.

**Cause.** Blocks by old keys must lead to the keys that the directory lists ([money-x25](money-x25-an-archive-took-a-block-by-old-keys.md)). For a retired shard those are the stolen ones.
The notice of the retirement has the true root of the shard's history. But the archive compares that only when it reaches the notice's height, and then stops with an error. A thief can stop short of it.

**What it allows.** The archive's rows of that shard can be false, and the true blocks no longer follow from them. No money moves. A client that verifies a receipt of a retired shard checks it against the notice.

**A fix that is left to try.** Read on to the notice's height, and compare the root, before any block is stored. An archive could then take nothing of a retired shard whose last blocks are lost, even true blocks.

**What to do.** List an archive before a shard retires. Block a retired shard's addresses, and destroy its keys. Restore a misled archive from another.

**Test.** `an_archive_takes_no_false_block_by_the_last_keys_of_a_shard_…`, in `cli/tests/processes/retirements.rs`, is an expected failure.
