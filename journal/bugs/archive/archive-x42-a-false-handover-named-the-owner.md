# A false handover named an account's owner for good (archive-x42)

**How it showed.** In an independent review of [archive-x41](archive-x41-a-false-forward-was-awaited.md). An archive had written a thief's blocks of a retired shard, and had ended that shard with a gap.

- Those blocks handed a bucket to one shard, and the true ones to another. Readers went by the first. While the archive was behind with the true owner, it gave a `closing` statement that lacked a fare, for a day after the gap.
  So it did if it had gone on from a thief's state that named the wrong owner.
- A handover or a forward to a shard that does not exist kept history `behind` for good.

**Cause.** [archive-x37](archive-x37-false-rows-were-shown.md) hid a thief's transfers and movements, but a row of `owners` still counted for more than the owners at the end of the gap.
The wait for a forward ended only when its receiver had heard of the retirement.

**Fix** (G2). Once a shard is ended, a handover that its notice may not prove gives way to the owner at the end of the gap (`archive/query/owners.rs`).
If the shard has several gaps after its confirmed mark, governance's directory replaces the owners at their ends.
Ending a shard also deletes its forwards to shards that governance does not list (`archive/scribe/gaps.rs`).

**Tests.** In `archive/retirements.rs`: `a_false_handover_closes_no_day_after_the_end`, `nor_does_the_owner_that_a_false_state_names`, `nor_is_one_to_a_shard_that_does_not_exist` and `nor_is_a_handover_to_such_a_shard`.
The last two edit the thief's rows, and do not build a state that lists such a shard.

**Cost.** One more look-up for such an account. If its bucket moved on before the gap's end, it counts as having been in every shard, as when those blocks are lost. No table has changed.
