# A drained shard counted as archived by an archive that was listed later (history-x4)

**How it showed.** An independent review drained a shard, listed another archive, and stopped the shard. `retire` was not refused, though the new
archive had none of its blocks.

**The cause.** Governance kept the highest height that three validators had ever called archived, whichever archives they had meant.

**The fix.** Listing a new archive sets that height back to zero. It rises again only after twice the life of a report, by when validators that
run have heard of the archive and their earlier reports have lapsed.

**Test.** `a_drained_shard_is_not_taken_for_archived_by_an_archive_that_is_listed_afterwards`, in `governance/archives.rs`.

**What it cost.** After `add-archive`, a drained shard reads `draining` until the new archive has its blocks, and for at least 10 s. One that is switched off
must be started again, or retired with `--lose-history`. Governance's state has one more field.
