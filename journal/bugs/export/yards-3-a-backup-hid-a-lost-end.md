# A backup hid that its log had lost its end (yards-3)

**How it showed.** An independent tester of the runbooks zeroed the last pages of the only surviving log. `backup` said nothing, the export said `whole`, and a payee lacked 5,010.

**Cause.** A backup left out `end-mark` and `last-begun`, which are the evidence.

**Fix.** Both are copied, before the segments, so that a running validator's never claim too much. `backup` warns, and does not fail: after a disaster that log may be all there is.

**Cost.** 268 KB more are read. Earlier backups cannot show such a loss.

**Test.** `exports::a_backup_of_a_log_that_has_lost_its_end_…`.

**An independent tester of this fix** (sheds-2) still got `whole`, with an archive that ended just above what was left of the log. Such a log now lists its shard unless another backup vouches for the end. The test is `a_log_that_has_lost_its_end_vouches_for_no_end`, which fails with the fix taken out.
