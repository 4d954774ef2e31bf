# After `repeated`, a read lacked the payment (f8-record-1, f8-clients-10)

**Found by** an independent check of clients' requests, and an independent test of the SDKs.

**How it showed.** A keyed payment to another shard was signed anew, and ended as `repeated`. The next read of the payee lacked it in 77 to 100 of 100 tries, over HTTP and in both SDKs.

**Cause.** A repeat's receipt does not say where the first credit went. Three callers made up for that, each in its own way, and the others did not. Nor did look-ups, `verify`, or pages of events. The proof of a forgotten payment had no token at all.

**Fix.** `Client::observe` in Rust, and `shownBy` in TypeScript, add a receipt to a token. For a repeat they read the counts of the payer's shard, and of any earlier owner, which every key and scope may. An attested payment does the same from a later block. The archive adds the counts that it has written.
If that read fails, the outcome is `unknown`, and the same request may be sent again.

A mark in the token, which the next read resolves, would have cost a repeat nothing. But gateways of the last release could not have read such tokens during a roll.

**Tests.** `answers_then_reads::no_read_lacks_a_payment_…`, `repeats.test.ts` and `test_repeats.py`.

**Cost.** A repeat takes one more read, and needs a right clock. `verify --offline` of a repeat's receipt reads nothing, so it adds only that receipt.
