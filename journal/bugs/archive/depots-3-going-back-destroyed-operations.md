# The runbook's way back destroyed the history of every operation (depots-3)

**Found by** an independent tester of the operator's tools. **Fixed.**

**How it showed.** An operator went back from this build to `4eb78bfe`, by the only way that the runbook gave. Afterwards every history with a debit was `damaged`, in every archive.

**Cause.** That SQL is for `6ab2237`, and drops the operations. Only its heading said so.

**Fix.** The SQL refuses a database with an operation, a hold, an opening authorization or a long reference. The check is on the line that commits, since `sqlite3` goes on after a line that fails.
The runbook has a way back to `4eb78bfe`, which needs no SQL.

**Cost.** The SQL reads `transfers` once more.

**Test.** `the_runbooks_way_back_is_refused_once_rules_5_have_been_used`, in `archive/migrations.rs`.

**Ending.** The way back to format 4 was dropped with rules 8, and this test with it.
