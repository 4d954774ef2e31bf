# A database that failed for a while put kept blocks in the gap (archive-x27)

**How it showed.** In an independent review of the fix for [archive-x24](archive-x24-fetches-that-all-break-off.md). A validator gave its base at once, but the database refused to record the gap for 35 s.
The archive then went on from the present, without the blocks that the validator kept.

**The cause.** The base was dropped with the failed transaction, and each new fetch used up one of its holder's three tries.

**The fix.** The archive keeps the base in memory, and tries the transaction again.

**Test.** `a_database_that_fails_for_a_while_does_not_widen_the_gap`, in `archive/salvage.rs`, fails without the fix.

**What it cost.** The archive holds one more state of the shard in memory meanwhile.
