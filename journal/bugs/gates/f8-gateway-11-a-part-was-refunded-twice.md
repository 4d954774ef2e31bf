# Part of a fare was refunded twice, or called refunded (f8-gateway-11)

**Who found it.** An independent test of the refund service.

**How it showed.** The office refunded 100 of 250, a gate reported 100, and the rider got 200. A report of 200 after one of 100 was called `refunded`, and paid nothing.

**Cause.** The till learnt of other refunds only when the ledger denied one for passing the fare's price, which a part does not. It took a reused key for success.

**Fix.** A till states what is not due as refunded already, in the refund's `earlier`. The ledger then holds the sum within the part, in the same step that pays, so a retry is safe under any key. The special cases for keys went, in Rust and TypeScript.
Asking for the sum first would have left a race with the office.

**Tests.** `paid_back::a_report_of_a_part_…`, and the SDK's "f8-gateway-11".
