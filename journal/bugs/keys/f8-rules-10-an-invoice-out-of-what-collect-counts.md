# A rider pays an invoice out of what `collect` counts (f8-rules-10)

**Who found it.** An independent test of the payment rules.

**How it showed.** The rider gave its mandate a key of its own, paid an invoice of 750 under it, and gave the office's key back. `collect --owed 750` debited nothing, and exited with 0.

**Cause.** `collect` took all of a mandate's total for its own.

**Fix.** A mandate shows that its key has changed after a debit, and `collect` then reads its debits from the archive. [The decision](../../decisions/owed-keys.md#a-mandates-total) has the rule, and why the ledger alone cannot do it.

**Tests.** `collect_counts_what_an_earlier_key_has_collected_…` in the command's `owed.rs`, and its like in `owed.test.ts`.

**Cost.** Such a mandate needs an archive for every collection. An office that rotates its key, and changes its references too, must list its keys.
A key that changed under rules 8 left no sign, and a debit that the archive no longer has is counted. Both err in the rider's favour.
