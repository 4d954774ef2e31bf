# An archive showed a thief's transfers after it had heard of the retirement (archive-x37)

**How it showed.** In an independent review of [archive-x35](archive-x35-blocks-in-doubt-closed-a-day.md). An archive had written a thief's blocks before it heard of a retirement.
While the shard was in doubt, and for good once it was ended with a gap, look-ups, searches by reference, history and feeds showed the false transfers.
A payee in another shard was shown a false payer and reference beside a true credit, in a `closing` statement too.

**Cause.** The confirmed mark ([money-x28](../money/money-x28-a-false-past-of-a-retired-shard.md)) limited only what the archive said that it had not found. Any row that it found was shown.
A credit is joined to its transfer by its place in a stream, and a false transfer or forward can have the same place. Three more faults came to light.

- A false handover led a feed on to the next owner's movements. Its reader would never have seen the true ones before them.
- False transfers above the notice's height, from a false state after a gap, were left unchallenged.
- After a gap, false rows had the keys of true ones. Every write then failed, for good.

**Fix** (G2).

- No answer shows a row of a retired shard from after its confirmed mark, while it is in doubt. If it ends with a gap after the mark, the rows up to its last gap stay hidden (`archive/progress.rs`).
  A credit from those blocks is awaited, and after a gap it is listed without its transfer.
- A feed waits at a handover that may be in doubt (`archive/query/account.rs`).
- A shard that has a transfer above the notice's height ends with a gap (`archive/scribe/gaps.rs`).
- A gap deletes the rows, after the mark, of what its state has not yet sent or handed over. There are none unless there are two chains.
- The archive ends a shard in the step that writes its last block.

**Tests.** In `archive/retirements.rs`: `the_false_transfers_of_a_retired_shard_are_not_shown`, `a_false_forward_names_no_payer`, `false_transfers_above_the_notice_are_not_shown`,
`a_feed_does_not_pass_blocks_that_are_in_doubt` and `false_rows_do_not_keep_out_the_true_ones_after_a_gap`.

**Cost.** True rows after the mark cannot be told from a thief's. They are hidden while the archive catches up with a retired shard, and for good if it accepts a gap there, though they stay in the database.
Then no credit that the shard sent on after the mark names its payer, even one after the gap. Each question costs one more look-up for each retired shard that has a gap. None of this was measured.

**What remains.** Until an archive hears of the retirement it believes the keys ([money-x26](../money/money-x26-a-node-that-knows-only-the-genesis.md)).
