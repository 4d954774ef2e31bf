# A second muster carries an operator's word past a reboot (muster-x5)

**Open.** There was no time for a fix, and none was tried.

**How it showed.** In an independent review of [muster-x1](muster-x1-a-copied-word.md). A lost disk had the word, and its muster ended on the last block of
an epoch. It rebooted, and was mustered again on the same block. In the next epoch it mustered as a lost disk, although nobody had spoken since the reboot.

**Cause.** `begin_epoch` takes an open doubt as the sign of a reboot, and the second muster closes that doubt. One flag says both that the disk
was lost and that it has the word, so a reboot cannot simply clear it.

**Harm.** No wrong answer was seen. The second muster heeds the roll call, and a muster is safe within R4 with or without a word.

**A fix to try.** Two flags, of which a reboot clears the word.

**Test.** `a_second_muster_does_not_carry_an_operators_word_past_a_reboot`, an expected failure.
