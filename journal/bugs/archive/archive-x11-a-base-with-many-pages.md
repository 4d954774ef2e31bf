# A true base of an added shard was refused for its pages (archive-x11)

**How it showed.** An independent review read it in the code. In a shard that was added after some hundreds of changes of governance's keys, a newcomer would have given up every
peer's base ([archive-x9](archive-x9-the-last-snapshot-leaves.md)). The archive had the same fault ([rescue-x7](../rescue/rescue-x7-too-few-pages.md)).

**The cause.** It allowed a snapshot about one page for each of its shard's committees, so that old keys could not send pages for ever. But an added shard's pages also hold governance's
successions, for its warrant.

**The fix.** `Restore::has_outgrown` counts the introductions that have come against those that the validator's own lineage unfolds to.

**Test.** `a_snapshot_can_be_sent_after_thousands_of_changes_of_keys`, in `chain/snapshots.rs`, fails if that function applies the old bound. No test runs a newcomer at that age.

**What it cost.** The lineage is unfolded once for each page.
