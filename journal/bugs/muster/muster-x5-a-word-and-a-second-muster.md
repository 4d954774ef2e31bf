# A second muster carried an operator's word past a reboot (muster-x5)

**How it showed.** In an independent review of [muster-x1](muster-x1-a-copied-word.md). A lost disk had the word, and its muster ended on the last block of
an epoch. It rebooted, and was mustered again on the same block. In the next epoch it mustered as a lost disk, although nobody had spoken since the reboot.
`trust-disk` in place of the second muster did the same. No wrong answer was seen.

**Cause.** `begin_epoch` took an open doubt as the sign of a reboot, and both of those close that doubt. One flag said both that the disk
was lost and that it had the word, so a reboot could not simply clear it.

**Fix.** The flag has a third value: the word has lapsed. The reboot itself sets it, whether a start or `trust-disk` is the first to notice.
In a later epoch such a disk is lost, and waits for a rejoin or a new word.

**Tests.** `a_second_muster_does_not_carry_an_operators_word_past_a_reboot` and `nor_does_the_other_word`, in the sieges `musters`.
`nor_does_the_other_word_before_the_first_start` has `trust-disk` notice the reboot.
`control_an_operators_word_outlasts_a_kill` shows that a kill costs no word.

**Cost.** One more value of a byte in the voting state.
