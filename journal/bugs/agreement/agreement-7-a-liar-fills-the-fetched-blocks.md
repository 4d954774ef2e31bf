# A liar fills the cache of fetched blocks (agreement-7)

**How it showed.** Five honest validators were active, and paid no fare in ten minutes.

**Cause.** A liar padded its answers with ancestors at or below the asker's tip. They were kept, and a snapshot's install did not clear them.
With 128 there, the highest was dropped, which was the block that was needed. Only a final block cleared the cache.

**Fix.** Nothing is kept at or below the tip, and an install clears as a final block does (`validator/src/block_tree.rs`).

**Test.** `blocks_that_a_liar_sends_unasked_do_not_keep_out_the_one_that_is_needed`. **Cost.** None.
