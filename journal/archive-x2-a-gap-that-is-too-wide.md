# An accepted gap takes in blocks that were not lost (archive-x2)

**Open.** There was no time for a fix, and none was tried.

**How it showed.** In an independent review of the first play of the story `gap`. The archive had lost its database, and was started with
`--accept-gaps`. A fare of height 1494 was paid after that, and the archive went on from 1511. No archive had signed for that fare's block.

**Cause.** An archive executes blocks, so it needs a state to go on from, and it asks a validator for its newest snapshot. The blocks between the last
one that it had signed for and that snapshot are skipped, although validators keep them. When it next signs, they may drop them.

**A fix to try.** Validators keep and serve a snapshot from which their log goes on, and the archive begins at that one.

**Test.** `a_gap_leaves_out_no_block_that_the_validators_still_keep`, an expected failure. Look-ups say `gap` of such a fare, and not "not found".
