# A card that the read token had seen was told that it is no card (sdk-6)

**Found by.** An independent tester of the SDKs.

**How it showed.** About one read in 200 got 401 while validators were paused in turn.

**Cause.** The gateway looked for the card without the request's token, so a validator that lagged could answer.

**Fix.** Before it refuses a card, it reads again under that token. Not at first, since a token can make a read wait for other shards.

**Cost.** A second read for a key that is no card.

**Test.** In `crates/cli/tests/processes/riders.rs`, `a_card_that_the_read_token_has_seen_is_not_refused_on_the_word_of_a_validator_that_lags`.
Its first form restarted one validator from before the card, and passed without the fix too. It now uses a token that is ahead of all seven.
