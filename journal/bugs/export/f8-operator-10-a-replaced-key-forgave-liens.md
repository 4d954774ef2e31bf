# The treasury's replaced key forgave its liens (operator-10)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `close` of a lien was denied to the present key, and done for the replaced one.
- **Cause:** a lien's key was its creditor's address, since that also told jobs whom to pay.
- **Fix:** each export gives every lien the key that its creditor has then. If that is not the address, the lien's id holds the creditor (`Authorization::creditor`).
- **Cost:** `holds release` of an earlier release cannot repay such a lien. A key that is replaced after the export can still close it, as with any hold: the creditor's account is on another shard, and the debtor's cannot ask it. A rule that nobody closes a lien would end that, and was not taken because it takes `close` from every creditor.
- **Test:** `recovered_tails::only_its_creditors_present_key_forgives_a_lien_which_still_pays_the_creditor`, and `liens.test.ts`.
