# Replaced keys came back, though a state showed the change (operator-5)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after `--accept-gaps`, a removed controller, a replaced account key and two mandates' old keys could pay.
- **Cause:** a later state gave only those records of control that it had, and no mandate's key. A change was then skipped if anything later was known of its account.
- **Fix:** a bucket takes all its control and its mandates' keys from its latest state. Every known later change is then made again, in order.
- **Cost:** a change that no source shows is still lost.
- **Test:** `export_sources::no_key_that_a_source_shows_replaced_comes_back`, by 40 seeds.

The first fix made each change of a mandate's key again on the final record. That marked a mandate as having had another key's debits (C5), though its keys had changed before the first one.
A mandate now gets only its last key: `export_sources::a_mandate_whose_keys_changed_before_its_first_debit_is_not_marked_by_a_gap`.
