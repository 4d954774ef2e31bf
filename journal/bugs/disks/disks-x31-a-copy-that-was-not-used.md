# One flipped bit in the newest batch could still cost a rejoin (disks-x31)

**How it showed.** `one_flipped_bit_in_the_newest_vote_costs_a_rejoin_only_if_its_copy_is_harmed_too` failed in one of three runs on a busy machine.
A validator took its disk for lost, though only its log had been harmed. That errs on the safe side, but R3 promises the batch back.

**A wrong guess:** that the kill came after the next batch's copy and before that batch. A real folder writes the batch first, so no kill can leave that.

**Causes.** We flipped a bit in the newest batch after every append, chore, prune and start of a scripted log. Three moments gave the symptom.
The failed run's disk was not kept, so we cannot say which of them it met.

| The batch | Why it was not mended | Fix |
|---|---|---|
| had one page, and was the first of its segment, whose spare was ready | The segment looked unused, and two unused segments counted as a loss before the end mark was read | The copy is weighed first |
| was the only one left, since a snapshot covered all others | The copy had to follow a whole batch | A batch that claims none before it needs none |
| was the last before a start, and nothing was written since | A start put a count in the place of the copies | It copies the last batch again, in the write that blanks them |

A start's copy has a file number of its own in its pages. So a count never vouches for the copy of a torn batch whose number was used again, and earlier builds pass over it.

**Tests.** `the_first_batch_of_a_segment_is_mended_…`, `a_batch_is_mended_though_all_before_it_are_pruned` and `the_newest_batch_is_mended_though_a_start_has_counted_it`,
in the store's `log`. The test that failed is unchanged. Five others used a start to get a mark without a copy; they now harm that copy too, and assert what they did.

**What stays.** A batch of over 32 pages has no copy, so harm to it costs a rejoin.
