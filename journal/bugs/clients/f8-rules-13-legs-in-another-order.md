# A split fare in another order was paid twice (f8-rules-13)

**Found by** an independent test of the payment rules.

**How it showed.** The same `debit` with its two `--to` swapped cost 500 for 250, or was `key-reused`.

**Cause.** Every name of an order hashed the legs as they were listed.

**Fix.** The folder and the search of the archive sort them, and so do rules 9: see [one name for an order](../../decisions/one-name-for-an-order.md).

**Test.** `one_name.rs`: `a_debit_is_known_…` and `the_archive_knows_an_order_…`; and `rerun_jobs.rs`.

**Cost.** The ledger knows what was paid by reference under rules 8 only as it was listed, or sorted. Another listing of that needs the folder or the archive.
