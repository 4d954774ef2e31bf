# A trial balance ended by the command's clock (f8-rules-3, f8-wardens-2)

**Found by** two independent tests, of the payment rules and of the core.

**How it showed.** A run that waited for an archive past midnight said `closed` of 1,000, and the next of 3,000. With a leader's clock 3 s ahead, today's figures lacked a top-up that the same folder had just reported.

**Cause.** The figures ended at the command's `now`, and `closed` was decided afterwards, of the whole day. Credits were awaited for two streams, so one that chased two moves could be missing too.

**Fix.** `Archive::present` is after the newest block, once the archive has the read token. `Archive::cutoff` waits for every shard to get there, or to the day's end, and says in the same view whether that day is closed.
Its token has seen every debit. The reserves' statements wait for it as any list does, through any number of moves, so the command's own wait for streams is gone.

**Cost.** Today's figures wait for the shard whose clock is furthest behind, for a few seconds at most.

**Tests.** `cutoffs`, and `a_command_whose_clock_is_slow_counts_the_top_up_that_its_folder_has_seen`.
