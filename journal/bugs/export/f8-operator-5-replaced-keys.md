# Replaced keys came back, though a state showed the change (operator-5)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after `--accept-gaps`, a removed controller, a replaced account key and two mandates' old keys could pay.
- **Cause:** a later state gave only those records of control that it had, and no mandate's key. A change was then skipped if anything later was known of its account.
- **Fix:** a bucket takes all its control and its mandates' keys from its latest state. Every known later change is then made again, in order.
- **Cost:** a change that no source shows is still lost.
- **Test:** `export_sources::no_key_that_a_source_shows_replaced_comes_back`, by 40 seeds.
