# `collect` counted what another payee got (f8-porters-1)

**Who found it.** An independent test of the fix for [f8-rules-10](f8-rules-10-an-invoice-out-of-what-collect-counts.md).

**How it showed.** A rider made a mandate to the operator and a friend, for a key of its own. It paid the friend 750 with `--expected 0`, and handed the mandate to the office. `collect --owed 750` exited with 0, and the operator had nothing.
Closing the mandate did the same, with no change of key.

**Cause.** Another key's debit counted if it looked like a collection, whoever was paid. And the debits were read only if the key had changed, although any key may ask about a closed authorization.

**Fix.** Another key's leg counts only if it paid `--to`. The debits are also read if the authorization is another key's. Both hold in the command and in TypeScript.

**Tests.** `collect_counts_nothing_that_another_payee_got` in the command's `owed.rs`, and its like in `owed.test.ts`.

**Cost.** None for an honest office. `collect` is denied as `wrong-payees` under a mandate with several payees, as it always was when something was due. The office is then paid by a `debit` that names them all.
