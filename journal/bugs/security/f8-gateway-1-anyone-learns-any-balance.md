# Anyone could learn any account's balance (f8-gateway-1)

**Found by** an independent test of the gateway.

**How it showed.** A stranger signed debits of a victim's account, and sent them with a read token that claimed unnamed credits which no shard had. The answer was `awaiting-credit` if less than the amount was available, and `denied` otherwise. Halving found the balance in about 45 requests.

**Cause.** A fare skips the wait for unnamed credits if its account has enough (Q6). The gateway read that balance with its own key, for any good signature.

**Fix.** `Client::await_credits` looks at the balance only if the signer may see it, by the ledger's own `may_see_balance`. Every other signer waits, and its offers no longer count against the account's. A hold's key never waits for unnamed credits, since its money is set aside.

Waiting only where the ledger would decline was considered. It gives a mandate's key a free test of the balance, by debits that have expired or are repeats.

**The other routes** were read for the same mistake. [f8-gateway-14](f8-gateway-14-a-token-names-hidden-debits.md) has what that found. These were left:

- A look-up answers 403 for another's transfer, and 404 for none. It takes the id, which covers a random nonce, and a 404 for a transfer that ran would be false.
- A mandate's key is told `declined`, and anyone who repays a lien is too. That is the ledger's outcome, which the signer needs.
- A leader holds a replaced key's transfer while a credit to that account is on its way (Q9). That says nothing of any amount. For strangers' operations it [is mended](f8-a-strangers-debit-waits-for-a-top-up.md).

**Test.** `strangers::two_networks_that_differ_only_in_…`, in the suite `security`.

**Cost.** While a shard is stalled, a mandate's or a controller's operation waits if its token has seen unnamed credits from that shard, even if the account has enough.
