# The last export forgot the credits without debits that its base listed (ops-8)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** the payee opened without the 700 that it had read, and the export said `whole`.
- **Cause:** they were gathered only from archives and backups.
- **Fix:** each export carries them, with the credits in flight. Those of layout 5 are read from `shortfalls.csv`. That has no positions, but a stream keeps its order,
  so the next counted debit of that shard, payee and amount is the credit's own.
- **Cost:** a base keeps some 50 bytes for each.
- **Test:** `recovery::a_payee_keeps_a_credit_…`, which had pinned the loss, and `lost_tails::a_base_of_layout_5_hands_on_its_credits_without_debits_until_those_are_counted`.
