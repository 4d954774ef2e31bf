# `payout run` paid lines and exited with 1 (f8-rules-11, f8-record-3)

**Found by** an independent test of the payment rules, and one of the record of requests.

**How it showed.** The account got a new key during the run, after some 1,500 lines. Exit code 1 says that nothing was paid. After a freeze there was no count.

**Cause.** `WrongKey` fell through to the general failure, in `collect` too.

**Fix.** It is a denial, as the ledger would make it, with exit code 3. It was the only such error that could follow a payment. A run that stops for any cause says how many lines are proven paid.

**Test.** `payout_proofs.rs`: `a_run_whose_key_is_changed_…`. For `collect`, `taps_are_charged_once_…` now expects 3.

**Cost.** A wrong key exits with 3 even if nothing was paid.
