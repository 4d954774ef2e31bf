# The ledger's side of legs in another order, and of a late retry (f8-rules-13, f8-rules-12)

**Who found it.** An independent test of the payment rules.

**How it showed.** A split fare with its payees in another order was paid twice by reference, and was `key-reused` by key. A retry of a paid key that came in its grace was `expired`.

**Cause.** Keys and terms hashed the legs as they were listed. Expiry was judged before the key.

**Fix.** Rules 9 sort the legs of the terms, and of a derived key. They also look under the key as it was sent, and try every order of up to four legs against a row of rules 8. `repeated` and `key-reused` come before `expired`.

**Tests.** `legs_in_another_order_…`, `a_late_retry_…` and `no_row_of_rules_8_…` in the chain's `owed.rs`.

**Cost.** Up to 24 hashes for a key that is reused. A derived key of rules 8 is found only in the order in which it was paid.
