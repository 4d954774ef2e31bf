# The same order from a second folder pays again (K1)

**Who found it.** A review of saved files.

**How it showed.** `pay` with the same payer, payee, amount and reference, from another `--state` folder, paid again.

**Cause.** Only the folder remembers an order. A shard remembers ids, and only for minutes.

**Fix.** In part. An order with a reference is first searched for in the archive, if the command has one, as far as a fresh reading of the payer's shard. If it was paid, the command refuses.

**Other ways.** These were worked through, and not built. A nonce that is derived from the order gives the same id only with the same expiry. Expiries could be rounded to a window of at most two
minutes, so runs on both sides of its edge still pay twice, and a declined order could not be made anew. A ledger that refuses a repeated reference must keep every one for ever, and move them with accounts.
Refusing to pay without a current archive would make every payment depend on one.

**Cost.** With an archive, such an order takes one more read, and waits for the archive: at most 4 s.

**What stays.** An order without a reference, a machine with no current archive, and two runs at once.

**Test.** `paying_once::an_order_that_the_archive_shows_as_paid_is_not_paid_from_a_second_folder`. The expected failure is `an_order_is_not_paid_from_a_second_folder_that_has_no_archive`.
