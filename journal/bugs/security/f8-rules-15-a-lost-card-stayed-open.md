# `card replace --deposit-from` left the lost card open (f8-rules-15)

**Found by** an independent test of the payment rules.

**How it showed.** The deposit's payer was empty, the command stopped, and the lost card later spent 2,000.

**Cause.** The deposit was paid before the close.

**Fix.** The close comes first. It frees a deposit, so mostly none is paid, and the payer's key is opened only if one is.
Two leads of the same test are mended with it. `card issue --reference` printed a card that had been closed since, and now reads the account first. `card replace` with another `--limit` issued a second card for the new key, and now refuses.

**Test.** `deposits.rs`: `a_lost_card_is_closed_…` and `a_card_that_was_closed_…`.

**Cost.** A repeated `card issue` makes a read.
