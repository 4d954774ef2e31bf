# A fare was declined after a top-up that its client saw final (K19)

**Who found it.** A review of the documents. An independent tester then showed it.

**How it showed.** After 40 top-ups, 535 of 1,200 fares were declined in Python, and 384 in TypeScript.

**Cause.** A token kept the payees of 16 credits, so that its text fits a header, and dropped the rest though they had not landed.

**Fix.** Those that the text has no room for stay in the token, by payee: at least the newest 65,536. The command's file keeps 1,000 of them, in the same format.

**Other ways.** Once credits are dropped, every fare could wait for all that its shard is owed. A gate's token is always full, so one stalled shard would then stop every rider.

**Cost.** Some megabytes for a client that pays very many accounts, and one more read before the next fare of each.

**A token that is handed on as text,** as over plain HTTP, was mended later. It still names 16, and now ends with a credit to a weak key, which has the time of the newest that it leaves out. The last release reads that as one more credit.
A fare with such a token has its payer's balance read first. Only if that is too low does it wait for all that its shard is owed, so a stalled shard stops no rider who can pay.
That costs each such fare a read, so the mark lapses after ten minutes. A Bloom filter of payees was weighed on paper: nothing would ever leave it.

**What stays.** A text does not cover a credit that is over ten minutes late, or a payee's credits from a fifth shard at once. Those have the half second of [known-10](known-10-declined-after-a-top-up.md).
The balance on a receipt or in a list still counts as no read.

**Test.** `every_top_up_of_a_batch_is_awaited_in_a_token_its_copies_and_its_file` in the session tests, `…in_a_token_that_was_handed_on_as_text` in `crates/cli/tests/processes/top_ups.rs`, and `pay.test.ts`.
