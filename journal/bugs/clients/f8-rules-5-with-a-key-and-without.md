# One folder paid an order with a key and again without (f8-rules-5)

**Found by** an independent test of the payment rules.

**How it showed.** Ten invoices of 100 cost 2,000. A retry that added a key paid again too.

**Cause.** The folder's name for an order included a chosen key, and a keyed payment skipped every check.

**Fix.** The folder also files each payment by its payees, amounts and reference: see [one name for an order](../../decisions/one-name-for-an-order.md).

**Test.** `one_name.rs`: `a_payment_with_no_key_that_looks_like_a_keyed_one_…` and `a_retry_that_adds_a_key_…`.

**Cost.** One more link and one more sync for each payment. A keyed payment lists the unsettled ones.
