# After a recovery, a card was closed in silence, and a lost file stopped all orders

**Found by** an independent tester, who saw each once. Both were reproduced. **Fixed.**

**`card replace` under a lien.** The lost card was closed, and the new one denied: the account had 17 records. The command said only "the card changed nothing".
It now says that the lost card is closed, and to run it again. Refusing before the close was not chosen, since a lost card must not stay open for a debt. The ledger's limit is part of rules that have landed.

**Without `claims.bin`,** every order with a reference was refused, even with `--not-before`. The file is now treated as a missing cut is: the payer's word for the earlier network will do.

**Cost.** None.

**Tests.** `lost_tails::a_lost_card_is_closed_though_…` and `a_folder_without_its_claims_…`.
