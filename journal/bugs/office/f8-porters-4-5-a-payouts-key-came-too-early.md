# A payout's key was written too early (f8-porters-4, f8-porters-5)

**Who found it.** An independent test of the fix for [f8-rules-6](f8-rules-6-a-payouts-key-was-a-name.md), which caused both.

**How it showed.** `payout prepare --idempotency-key` called a payout `declined` that `32b0f75c` had prepared or paid. A payout that lacked only its holds' deposits was declined, and its mended file was `key-reused`.
A run that was killed could also leave the whole sum in a hold that no plan named.

**Cause.** The key went first, to a hold of the whole sum, which stood in for the check of room.

**Fix.** `prepare` first asks the ledger whether the key, and then the first part's, has been used. It asks by a hold that has already ended, which is denied either way.
A new payout must have room for all its holds before its key is written. The key's hold is of one unit. A payout of several parts that has no room now also asks whether it was paid, with `--name` too.

Writing the key after the holds would lock the money of a file that is then refused, and `--recover` would give that file a plan.

**Tests.** In `payout_proofs.rs`: `a_payout_that_has_taken_the_accounts_money_…`, `a_payout_that_is_declined_leaves_its_key_free` and `a_keyed_payout_reserves_its_sum_only_…`.

**Cost.** Two denied operations for a new keyed payout. A kill can leave 6 units locked until the next run. If something spends the money between the check and the holds, the key stays with those lines.
