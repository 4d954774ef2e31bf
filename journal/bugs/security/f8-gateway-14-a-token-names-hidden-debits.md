# A read token named debits that its page hid (f8-gateway-14)

**Found by** an independent test of the gateway.

**How it showed.** One payee of a mandate got an empty page, whose token named the other payee and the microsecond of its debit. The page's cursor had that debit's block too, and the token of the mandate itself named its last debit.

**Cause.** The gateway filtered the page after the archive had made the token and the cursor.

**Fix.** The archive filters, and reads on until the page is full. If a mandate's last debit is hidden, its token has the shard's counts, as a balance's does.

**Test.** `strangers::two_networks_that_differ_only_in_…`, in the suite `security`.

**Cost.** A payee's page takes as long as the debits that it passes over.
