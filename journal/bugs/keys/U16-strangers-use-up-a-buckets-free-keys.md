# Strangers use up a bucket's free keys (U16, U36)

**Who found it.** A test of paying twice. An independent test showed that a cash-out was declined whole.

**How it showed.** Two accounts with 18 units took a bucket's 2,048 free rows in 3 s. Nobody there could then pay a whole balance under a key.

**Cause.** An account with no unit to spare could take all of them, and every other row needs a deposit.

**Fix.** A bucket keeps 2,048 more, for payments that cannot afford the deposit, and an account has only one of those. If that is gone too, `cash-out` leaves the deposit behind and pays the rest.

**Tests.** `an_account_pays_its_whole_balance_…` and `an_account_with_more_than_its_free_rows_…` in the chain's `lockouts.rs`, and `a_cash_out_leaves_…` in the command's `owed.rs`.

**What stays.** Any bounded free pool can be filled. This one takes 2,048 accounts in the bucket, which is some 33 million keys to try. The victim then keeps up to 5 units until its key lapses.
The deposits of keys beyond the first 1,024 stay too (U36): if emptying an account freed them, one sum could go from account to account, and leave rows in each without end.

**Cost.** A network's free rows are bounded by 67 million, and were by 33.
