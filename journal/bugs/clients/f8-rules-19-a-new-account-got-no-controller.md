# A new account got no controller (f8-rules-19)

**Found by** an independent test of the payment rules.

**How it showed.** With the controller's key in an HSM no deposit was paid. A deposit that a card had used since counted as paid, so `account open` was declined for a day. One run paid the deposit and exited with 1.

**Cause.** An address was taken for a key that cannot sign, and a repeat of the deposit's key for money that is still there.

**Fix.** The signer command signs. After a repeat the account is read again, and if it still lacks the deposit, the next of a numbered series of keys pays. Options are checked first, and a later failure exits with 3. An account that has this controller already is `repeated`.

**Test.** `deposits.rs`: `a_deposit_that_something_else_has_used_…`; and `signer_command.rs`.

**Cost.** A rider who spends each deposit gets 5 units from each run.
