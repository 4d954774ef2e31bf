# A liar could undo the last holder's search for a retired shard's root (archive-x34)

**How it showed.** In an independent review of [archive-x33](archive-x33-a-search-that-was-begun-again.md). One validator still holds a retired shard's blocks, and is busy now and then.
Each time, a liar with the shard's last keys gives a false branch instead. An archive with `--accept-gaps` ended the shard without a fare that the holder had.

**Cause.** A search that another seat had led astray was dropped whole. So with one liar it again needed a holder that never refused twice in a row.

**Fix** (`archive/follow/notice.rs`). Such a search is taken back only to where another seat first added to it. If its own seat has given more since the last time, the turn does not count as a failure.

**Test.** `a_liar_cannot_undo_what_the_last_holder_has_given_to_a_search`, in `archive/salvage.rs`.

**Cost.** A search keeps a second copy of its history's frontier.
