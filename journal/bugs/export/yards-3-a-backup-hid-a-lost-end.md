# A backup hid that its log had lost its end (yards-3)

**How it showed.** An independent tester of the runbooks zeroed the last pages of the only surviving log. `backup` said nothing, the export said `whole`, and a payee lacked 5,010.

**Cause.** A backup left out `end-mark` and `last-begun`, which are the evidence.

**Fix.** Both are copied, before the segments, so that a running validator's never claim too much. `backup` warns, and does not fail: after a disaster that log may be all there is.

**Cost.** 268 KB more are read. Earlier backups cannot show such a loss.

**Test.** `exports::a_backup_of_a_log_that_has_lost_its_end_…`.

**An independent tester of this fix** (sheds-2) still got `whole`, with an archive that ended just above what was left of the log. Such a log now lists its shard unless another backup vouches for the end. The test is `a_log_that_has_lost_its_end_vouches_for_no_end`, which fails with the fix taken out.

**A lead from reading, which was a bug.** With an older, whole backup of the same validator beside the cut one, the export said `whole` again, and lacked five payments. The older one vouched for the end, since a cut
backup did not say whose it was. Now a validator is no witness if any of its backups shows a loss. No backup records when it was made, so a validator that has rejoined since is doubted too, until its earlier backup is left out.
The test is `exports::an_older_backup_does_not_vouch_for_a_log_that_a_later_one_shows_as_cut`, which failed on real processes before the fix.
