# A rider took a mandate's idempotency key (f8-porters-2)

**Who found it.** An independent test of rules 9.

**How it showed.** The rider gave its mandate a key of its own, debited 1 under the office's next idempotency key, and gave the office's key back. The office's debit of 750 was `key-reused`.

**Cause.** The ledger took every row that a mandate sponsored for its present key's.

**Fix.** A row is its signer's, and nobody else's (I9). This is the rule of [f8-porters-1](f8-porters-1-collect-counted-another-payees-money.md) too: what another key has done counts only if it is the very payment that is asked for.

| Option | Verdict |
|---|---|
| Deny with `gap` if the mandate has had another key | True, but the operator has no money |
| Trust earlier keys unless the present one has returned | The rider makes the mandate for its own key, and hands it over once |
| The debit lists the office's earlier keys | Sound, but it is a new format, and an office that lists none needs one of the other answers |

`--own-key` stays. An old key's collection with another reference, and a rider's payment of another invoice, are the same operation but for the signer. Only the office knows whose that is.

**Tests.** `a_rider_that_lends_its_mandate_another_key_…` in the chain's `owed.rs`. Riders play this trick in the simulator.

**Cost.** After a mandate's key has changed, the office's own reuse of an idempotency key with other amounts is paid, where it was `key-reused`. A retry with the same amounts is still `repeated`.
