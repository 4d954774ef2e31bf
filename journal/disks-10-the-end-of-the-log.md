# Damage to the end of the log went unnoticed (disks-10)

**How it showed.** A validator whose last batch was damaged went on as if it had never written it.

**Cause.** A damaged last batch and a torn one can be the same bytes.

**Fix.** Within one boot the bookmark (R5) tells them apart. **After a reboot it is still open:** nothing can, without a second sync for each vote.
That disk is in doubt, and counts as an old one.

**Test.** `a_log_that_has_lost_its_end_is_noticed`. `a_log_whose_end_is_damaged_during_a_reboot_is_noticed` is expected to fail.

**Cost.** See [the page of the rule that it shares](agreement-1-old-disks.md).
