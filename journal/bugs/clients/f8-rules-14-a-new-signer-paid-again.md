# One folder paid again under a new key or card (f8-rules-14)

**Found by** an independent test of the payment rules.

**How it showed.** A debit of 250 with no reference cost 500 after `set-mandate-key`, and after `card replace`.

**Cause.** The folder's name for a debit covered its signer and its authorization.

**Fix.** See [one name for an order](../../decisions/one-name-for-an-order.md).

**Test.** `one_name.rs`: `a_debit_is_known_after_a_new_key_or_card_…`.

**Cost.** Two cards of one account that pay the same amount to one payee from one folder need references.
