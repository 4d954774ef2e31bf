# A rider makes a capture look paid (f8-rules-1, U17)

**Who found it.** An independent test of the payment rules. U17 was known.

**How it showed.** The rider ran `reconcile --paid HOLD m0 300`. The operator's capture under that key said `repeated`, exited with 0, and got nothing. A debit of 1 under another operator's key had that operator's own denied as `key-reused`.
A rider could also make the operator's keyed `hold` a repeat of a hold of 5 s for itself.

**Cause.** Every signer was answered from the account's one row for the key, which the owner may import. A hold's terms had neither its key nor its life.

**Fix.** [I9](../../decisions/owed-keys.md), in rules 9. A capture that closes its hold is also let past its card's limit on rows, which the rider could fill.

**Tests.** `owed.rs` in the chain's and the command's tests, `owed.test.ts` and `test_owed.py`. The simulator's riders cheat from seed 410,000,000 on.

**Cost.** Two more look-ups for a keyed payment, and none for a plain fare. Two parties may now each be paid once under one key, for different things.
What the owner paid under rules 8 is `gap` to a mandate's debit of the same key, where it was `repeated`.
