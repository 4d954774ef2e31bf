# A false forward kept a payee's history behind (archive-x41)

**How it showed.** In an independent review of [archive-x37](archive-x37-false-rows-were-shown.md). An archive had written a thief's blocks of a retired shard, and had ended that shard with a gap.
Those blocks sent a credit on, at a place in the stream that the true blocks never reached. From then on the payee's history and statements were `behind`, for every reader with a token.

**Cause.** A reader with a token waits until every credit that was sent on to the account has arrived (Q3). That went by all rows of `forwards`, proven or not.
To pass over the unproven ones would be wrong too, since they may be true and still on their way into the archive.

**Fix** (`archive/query/account.rs`). A shard that has heard of a retirement has all that the retired one sent on. So the wait ends there at the latest.
The archive notes the directory's version when it ends a shard, with the flushed heights that belong to that version.

**Tests.** `a_false_forward_is_not_awaited_for_ever` and `a_true_forward_is_still_awaited_after_the_end`, in `archive/retirements.rs`.

**Cost.** None that we know of. No table has changed.

A false forward to a shard that does not exist was still awaited, until [archive-x42](archive-x42-a-false-handover-named-the-owner.md).
