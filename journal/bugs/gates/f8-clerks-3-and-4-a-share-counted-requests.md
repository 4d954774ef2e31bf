# A token's share counted requests, and not fares (f8-clerks-3, f8-clerks-4)

**Who found it.** An independent test of the fixes to the back office.

**How it showed.** A token that hung up on each report had 4,800 of the card's 5,000 refunded, and the log named none of it. And a report that had been refunded got 402 when it was sent again near the share, which [the shares](U13-one-gate-used-up-the-refund-limit.md) caused.

**Cause.** A reservation lived as long as its request. A hang-up gave it back, though the refund was on its way, and a resend reserved the price anew.

**Fix.** A share counts each fare once, from before its refund is sent, and nothing gives that back before the period ends. A report is settled in a task of its own. Past its share, a report asks the ledger what has been refunded, by a refund of more than the price, which is always denied.

**Tests.** `paid_back::a_report_whose_gate_hangs_up_…`, `paid_back::a_fare_that_was_refunded_is_called_so_…`, and those in `refund_shares.rs`.

**Cost.** About 60 bytes for each fare of the period, and one operation for a report past the share. A fare that the ledger will not refund counts against its reporter.

At first so did one that an office had refunded, and a test of this fix used up a share that way (f8-tellers-3). A report that pays nothing now gives back what it has itself reserved.
