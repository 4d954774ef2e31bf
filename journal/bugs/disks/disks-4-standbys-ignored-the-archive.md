# New standbys kept nothing for the archive (disks-4)

**How it showed.** A shard was added from standbys that were made as the runbook says, while the archive was down. The shard dropped
blocks that the archive never got.

**The cause.** The archives' keys were only in each `node.toml`, and `ridgeline standby` wrote none without a flag.

**The fix.** The directory lists the archives. `init --archive` and `deploy` put them in the genesis, `deploy check` compares them, and
`admin add-archive` and `remove-archive` change them. `archives` in `node.toml` only adds to that list.

**The test.** `standbys_that_are_told_of_no_archive_keep_their_new_shard_for_the_one_that_governance_lists`, on real processes.

**What it cost.** The directory, and so the genesis, has one more list. Giving an archive up now takes the operators' command. For a validator
whose disk is too full to hear of it, there is `ignored_archives` in `node.toml`.
