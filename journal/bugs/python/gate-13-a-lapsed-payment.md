# Python could not settle a payment that lapsed unsent (gate-13)

**How it showed.** An independent tester of the gates stored a signed payment, and sent it 100 s later. It was `unknown` for ever. A receipt that an editor had saved again was `invalid`, and `bool` of an unknown payment was false.

**Cause.** The look-up named no expiry, and no gateway could be trusted. Receipts were parsed without the reader of text.

**Fix.** It looks up with the expiry and the network, and has `trusted_gateway`, as TypeScript does. Files go through `input::text`. `bool` raises where the outcome is not known.

**Cost.** The caller must say that the gateway is its own: believing any gateway by default would let one have a payment signed twice.

**Test.** `test_a_payment_that_lapsed_unsent_…`, `test_a_receipt_that_an_editor_saved_again_…` and `test_a_wrong_access_key_is_refused` in `sdk/python/tests/test_network.py`.
