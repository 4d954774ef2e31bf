# A copy of a disk repeated its operator's word (muster-x1)

**How it showed.** In an independent review. Three lost disks were given `ridgeline muster`, and were copied before their muster had
ended. The shard went on. The copies were then put back, with a reboot, and all three took part again although nobody had spoken.
A disk that has the word does not heed the roll call, so not even their peers' proof stopped them.

**Cause.** The word was written to the log, and held wherever that log was found.

**Fix.** It holds only while the bookmark matches, as `trust-disk` does. Otherwise the disk is lost again.

**Tests.** `copies_that_hold_an_operators_word_do_not_repeat_it` and `a_copy_does_not_carry_an_operators_word_into_the_next_epoch`.

**Cost.** After a reboot between the word and the end of the muster, the operator must say it again.
