# A lost row of `committees` let keys that had left deny a transfer (K23)

**Found by** a review, and reproduced. A look-up took the latest committee that it found up to the shard's epoch, or else the genesis's.

**Fix.** The epoch is sealed, so it takes only that epoch's committee, and a missing row is damage. It needs no seal of its own, and costs nothing.

**The other tables** were tried. A lost row of `blocks` is an error. With a lost row of `owners` a list ends at the handover, and never passes the check of its newest movement, so it is `unchecked`.
A lost row of `forwards` leaves a credit without its transfer, which by the code is damage.

**Tests.** `nothing_is_denied_on_the_word_of_a_committee_whose_successor_is_lost`, `a_lost_handover_or_block_gives_no_list_that_passes_for_whole`.
