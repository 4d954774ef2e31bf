# Adding liens made an old export pass for a new one (hangars-6)

**Found by** an independent tester of recoveries, on real processes. **Fixed.**

**How it showed.** A final export of `4eb78bfe` had counted a mandate's debit without raising its total ([K9](K9-debits-after-a-lost-one.md)). It got its liens, as the manual says. The same `--state` folder then ran that debit again: orders of 350 cost 600.

**Cause.** The command doubts every total of layout 5. The new export had claims, so it was taken to list all that is lost. `init` no longer warned either.

**Fix.** Such an export gets a row `debit-lost` that names no authorization. With it, the command runs no `debit --expected` anew, and `init` and `deploy` warn. A row needs no new layout.

**What stays.** An export that `fb95a772` made in this way has no such row: make it again. Credits that the old export undid are only in its own tables.

**Cost.** A debit with `--expected` that was truly lost needs `--allow-duplicate`, as it did with the old export.

**Test.** `lost_orders::liens_do_not_make_an_export_of_layout_5_vouch_for_its_totals`.

**A lead from reading, which was a bug.** `payout run` did not look for that row. It called the lines of a lost hold unpaid, and told the operator to put them in a new file, though `4eb78bfe` counted the debits of a hold that it
did not know. On real processes, a line that was `unknown` before the liens was `unpaid` after them. It was not run with that release's own program: the export was a later one, rewritten in its layout.
The test is `recovered_jobs::liens_do_not_make_an_export_of_layout_5_call_a_lost_holds_lines_unpaid`.
