# A denied `prepare` locks money and blocks its lines (cards-7)

Found by an independent tester of cards, with a sum over the card's limit.

**Cause.** The check before the first hold looked only at what is available.

**Fix.** It also looks at the card's limit, its 8 holds and the account's 16 records. A later refusal names the holds that stay. It does not close them: a closed hold must
refuse its lines for good, since `payout run` may have sent them to a new file.

Two calls at once each made all the holds, and so used up the limit or the 8 holds. Now the first hold comes alone, and both take the others' nonce and times from the one that
has won, so the ledger runs each once. **Cost.** One more wait for the archive, for over 256 lines.

**Tests.** `processes/hindered_jobs.rs`: `a_payout_that_its_card_cannot_bear_…` and `a_prepare_that_cannot_finish_…`, and the SDK's `office-doubts.test.ts`.
