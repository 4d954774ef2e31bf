# No test failed a sync on the log's second thread (K85)

**Found by** a review of the tests. The code was right.

**Test.** `so_does_one_whose_sync_fails_on_the_thread_for_slow_syncs`, in `lab/tests/runs/machines.rs`. A leader's syncs turn slow under load, and only those of that thread fail.
It must stop with the error, and come back on the same disk. No real power has been cut.
