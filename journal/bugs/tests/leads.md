# Leads that nobody has followed yet

From independent testers, and from reading while other bugs were mended. Each was only read, unless it says otherwise.

| Where | Lead |
|---|---|
| Recovery | `Loss::resolve` counts a `credit-spent` as kept, so both payer and payee may owe it to the bearer |
| Recovery | A credit that two lost shards sent on is listed as a debt, though it is counted. Two payouts at once can repay one debt |
| Moves | A step's balances and authorizations still go in one block. A payer that is held back stays `busy` while the receiver is stalled, and `cancel-moves` refuses |
| Validators | After a long outage, shards may keep ten times the settlements that `sizing.md` assumes. Seen once: governance's disks still grew after 26 minutes |
| Validators | A snapshot that is larger than the room left may never be saved again |
