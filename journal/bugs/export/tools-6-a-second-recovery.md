# After a second recovery, the first network's receipts were invalid (tools-6)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** `verify` exited with 5.
- **Cause:** a network kept only its own cut.
- **Fix:** an export takes all earlier cuts along, in `earlier/`. Each is checked by the id of the network that it opened. Without them the answer is `unknown`.
- **Cost:** none.
- **Test:** `lost_tails::a_receipt_of_the_first_network_is_carried_over_after_a_second_recovery`.
