# `payout prepare --idempotency-key` paid a payroll twice (f8-rules-6)

**Found by** an independent test of the payment rules.

**How it showed.** A job ran again with the same key, from a file in which one wage differed. Wages of 10,000 cost 20,050.

**Cause.** The option was an alias of `--name`, which is hashed together with the lines.

**Fix.** The key itself now goes to the ledger, which compares only payees and amounts under a key. So it is given to a hold of one unit, whose one payee is derived from the lines' hash, and which is closed at once. Other lines are `key-reused`, and a payout that is declined leaves the key free. The key is still the name too, so the holds and debits have the keys that `32b0f75c` gave them.
Giving the key to the first real hold would have compared only that hold's sum, and lost its old key. An import needs the owner, and cards prepare payouts.

**Test.** `payout_proofs.rs`: `other_lines_under_a_payouts_idempotency_key_are_refused`.

**Cost.** Two more operations, and [two that are denied](f8-porters-4-5-a-payouts-key-came-too-early.md). A key that only `32b0f75c` has used never reached the ledger: its own lines are refused, but other lines under it are a new payout, as they were.
