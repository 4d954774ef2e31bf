# `reconcile` took another payer's credit (operator-1, rules-9)

- **Found by:** an independent test of the operator's tools, and one of the back office.
- **How it showed:** two payers lost equal payments to one shop, and one credit was kept. Both invoices were then `repeated`, and the shop had 250 of 500.
- **Cause:** a kept credit was matched by payee and amount, though its row and the receipt both have its place in its stream.
- **Fix:** `Earlier::whose` compares places. The `--state` folder notes each payment's. A payment with no known place gets a key with no terms, so a retry is neither paid nor called paid. See [one truth after a recovery](../../decisions/one-truth-after-a-recovery.md).
- **Cost:** one small file for each payment of the command. With a folder of an earlier release and no receipt, a retry that was `repeated` is now `key-reused`.
- **Test:** `recovered_tails::a_kept_credit_is_that_of_the_payment_with_its_place_and_of_no_equal_one`, and `disasters::flat_price`.
