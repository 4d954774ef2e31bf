# A till's return crossed a refund at the upgrade (U58)

- **Found by:** a review, and shown by an independent test.
- **How it showed:** a return was signed under rules 5, and sent 15 s later. Meanwhile came the upgrade, `reconcile` and a refund. The rider got 500 for 250.
- **Cause:** `reconcile` called the past complete while payments with no fingerprint could still run.
- **Fix:** in a network that began before rules 6, it waits until a payment's longest life has passed since governance's last upgrade, and then reads the archive up to a fresh reading. If `--timeout` is shorter, it exits with 6 and names the time.
- **Cost:** 130 s after an upgrade. `--nothing-else` skips the wait. The time is that of the decision, so a shard that was down and switched later gets less.
- **Test:** `reconciled_refunds::the_past_is_not_complete_while_a_return_that_was_signed_under_rules_5_can_still_be_paid`.
