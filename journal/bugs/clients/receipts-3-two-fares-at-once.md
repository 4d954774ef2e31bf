# Two fares at once did not wait for their top-up (receipts-3)

**Found by.** An independent tester of [K19](k19-the-17th-top-up.md)'s fix.

**How it showed.** With a token's text and a late credit, one of a rider's two fares was declined, for 24 of 40 riders.

**Cause.** A fare whose payer has enough does not wait. Each was held against the balance alone.

**Fix.** A client adds up what each payer has offered with such tokens in the last 30 s or more, and holds that sum against the balance.

**Cost.** Resends and paid fares count too, so a busy payer may wait for a stranger's late credit.

**What stays.** Two gateways do not know of each other's fares. Nor does a leader add up fares that arrive together, before it asks for a card's top-up (Q9).

**Test.** The end of `every_top_up_of_a_batch_is_awaited_in_a_token_that_was_handed_on_as_text`.
