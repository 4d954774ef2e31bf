# `reconcile` took a payment to anybody for a refund (rules-4)

- **Found by:** an independent test of the back office.
- **How it showed:** a merchant had passed fares on, with their ids as references. After `reconcile`, their riders could get no refund.
- **Cause:** the payee was not checked.
- **Fix:** the fare is looked up, and the row is dropped if another account paid it. If no archive has the fare, the row stays: either there is no such fare, or a gap is listed as open, and the row then stops a second refund. The `unused/` returns of format 5's tills, which got no row, now get one.
- **Cost:** one look-up for each plain payment that bears an id.
- **Test:** `reconciled_refunds::a_payment_that_names_a_fare_is_a_refund_only_if_it_pays_that_fares_payer`.
