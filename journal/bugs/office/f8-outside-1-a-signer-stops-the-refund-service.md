# One call of the signer command stopped the refund service (f8-outside-1)

**Found by** an independent test of what Ridgeline relies on. **Fixed.**

**How it showed.** After one call that hung, 0 of 5 later fares were refunded. After one that failed, the service ended.

**Cause.** It waited on the thread that serves reports, with no limit, and a key had no way to fail but to end the process.

**Fix.** A till has an external key sign on a blocking thread, and a failure is a setback of that report alone. The service gives a signature 10 s. The program's output goes to a file, so an agent that it leaves running holds nothing up.

**Test.** `refund_service::a_signer_that_hangs_or_fails_costs_only_its_own_report`.

**That caused another (f8-tellers-5).** A burst of 200 reports started 200 signers, which all timed out: 9 refunds were made in 75 s. Now four run at a time, and each one's clock starts at its turn. The test is `refund_service::a_burst_of_reports_runs_only_a_few_signers_at_once`.

**Cost.** The program's end is polled, which adds about a tenth of its time.
