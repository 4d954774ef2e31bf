# A search for a retired shard's root was begun again whenever it stalled (archive-x33)

**How it showed.** An independent review of [money-x28](../money/money-x28-a-false-past-of-a-retired-shard.md) found two cases. Nobody lies in either.

- One validator still holds a retired shard's blocks, and is busy now and then. The archive never stored any of them. With `--accept-gaps` it recorded a gap, though no block was lost.
- Validators that slept through the retirement hold blocks that end before the notice's height. An archive with `--accept-gaps` stayed behind for good.

**Cause.** A search was dropped as soon as nobody gave its next block. So it needed a holder that never refused twice in a row.
And each new search made progress, which kept the archive from giving the blocks up.

**Fix** (`archive/follow/notice.rs`). A search that stalls is kept, and goes on at that seat's next turn. A turn that adds nothing counts as a failure.
A liar may have added to the search while its own seat was busy. So it is dropped if another seat has added to it, and somebody gives another block in place of its last.

**Tests.** In `archive/salvage.rs`: `the_last_holder_of_a_retired_shards_blocks_…`, `validators_that_slept_through_the_retirement_…` and `a_search_that_a_liar_has_led_to_a_dead_end_…`.

**Cost.** A stalled search that several seats have added to takes one more question to each seat, and so up to 3 s more a turn.
A liar who disputes a true block has such a search begun again, and so can put off an accepted gap, as in [archive-x32](archive-x32-a-slow-liars-snapshot.md).
Since [archive-x34](archive-x34-a-liar-undid-the-last-holders-search.md), what its own seat gave first is kept.
