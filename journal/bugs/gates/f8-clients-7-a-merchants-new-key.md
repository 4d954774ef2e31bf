# `give-back` refused a merchant's changed key (f8-clients-7)

**Who found it.** An independent test of the clients.

**How it showed.** After `account set-key`, `give-back --account MERCHANT --till new.key` exited with 1. So would a Rust or C gate with that till.

**Cause.** A till without a card had to have the key that the merchant's address is made of.

**Fix.** A gate cannot read the merchant's present key, so it only warns at its start, and the ledger judges each refund. A wrong key's refunds are denied, and their fares are kept.

**Test.** `paid_back::give_back_takes_the_merchants_new_key_…`. `client_gates::a_gate_opens_only_with_one_way_…` lost the case that demanded the refusal.
