# `cash-out` paid an old balance (f8-rules-17, f8-record-2, f8-newcomer-2)

**Found by** three independent tests.

**How it showed.** Right after a top-up, up to 55 of 300 cash-outs from another folder paid 10,000 of 12,000, and used their keys up. The example scheme's own page was declined "for the debit of 0".

**Cause.** The amount came from whichever validator answered first. The scheme also said "has been paid" while the credit was on its way.

**Fix.** The command first has an operation denied in the account, and reads with that receipt's token. Waiting for a block that is dated after the command would depend on two clocks, and take up to a second in an idle shard. The scheme reads each operator's balance before it reports, which waits for the credit, also if an earlier run sent it.
With nothing available the command says so. It still sends its debit of 0, since that is also what the retry of a paid cash-out finds, and only the ledger can name the first.

**Test.** `deposits.rs`: both tests of `a_cash_out_…`. The scheme's `test_an_operator_is_called_paid_only_…`.

**Cost.** One more round trip, and a denied operation among the account's events.
