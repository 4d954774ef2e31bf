# A payer that is held back stays `busy` while the receiver is stalled (moves-x2)

**Found by** reading the fix of [stress-2](stress-2-moving-a-busy-payer-stops-its-shard.md).

**How it showed.** Near a move's end, its buckets' payers are refused, so that the move can end. If the new owner stalled just then, they could not pay until it was back, though their own shard was well. `cancel-moves` cannot call back a step that is under way.

**Cause.** The next batch waits for an acknowledgement, and the payers waited for the last batch.

**Fix.** Nobody is held back while the directory marks the new owner as stalled.

**Cost.** What they pay meanwhile goes in further batches. They still wait for the mark, which takes about 3 s and needs governance.

**Test.** `a_payer_that_is_held_back_pays_again_while_the_new_owner_is_stalled`. Without the fix its fare is refused as `Busy`.
