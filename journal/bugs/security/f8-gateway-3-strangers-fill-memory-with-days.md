# Strangers filled a gateway's memory with days (f8-gateway-3)

**Found by** an independent test of the gateway.

**How it showed.** A key with no account asked 8,000 times for its statement of ten years, with a token that made each request wait. The gateway grew to 1.9 GB.

**Cause.** Each request kept a list of 3,660 days, of 238 KB.

**Fix.** `calendar::Days` makes each day when it is due.

**Test.** `strangers::a_request_that_waits_takes_no_more_memory_…`, in the suite `security`.

**Cost.** None.
