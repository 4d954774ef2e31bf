# A test read the count of receipts too soon

**Who found it.** CI, once, on a full machine.

**How it showed.** After 102 fares had their receipts, the validators' `ridgeline_receipts_total` added up to less.

**Cause.** It was read from the code, and not reproduced. A subscribed client makes a receipt from the leader's proposal and the seats' ballots. The counter counts only the receipt that a validator sends once it has seen the block final, which can be later. On loopback a client gets ballots only if the leader measures a round trip of 2 ms or more, which a full machine may cause. A review found no other explanation, and the new test as strict.

**Fix.** The test waits for the same count. It still fails if a receipt is never counted.

**Test.** `monitoring::real_processes_show_what_they_do_under_the_names_that_the_alerts_and_the_manual_use`.
