# An impostor's answer counted if its copy was dropped just after it (archive-x43)

**How it showed.** By reading, in an independent review of [money-x53](../money/money-x53-a-copy-in-the-middle-of-a-step.md). A false copy of the directory names impostors, and they offer only the newest snapshot.
If governance's word arrives together with their answers, an archive with `--accept-gaps` goes on from there, and loses blocks that the validators still keep.

**Cause.** The archive looked for a dispute after each answer. By then the copy could be gone.

**Fix** (G1, `Client::unless_disputed`). The client counts each shard's disputes. An answer counts only if there was none from before the question until after the answer.

**Tests.** In `archive/salvage.rs`. `no_answer_counts_if_a_copy_has_come_and_gone_since_the_question` has a copy come and go within one question.
`nor_does_one_that_is_dropped_just_as_the_impostors_answer` plays the loss with a whole archive. Without the fix, the fare was lost in eight runs of eight.

**Cost.** One more call to the client's task for each question. It was not measured.
