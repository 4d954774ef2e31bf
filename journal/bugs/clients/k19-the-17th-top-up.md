# A fare was declined after a top-up that its client saw final (K19)

**Who found it.** A review of the documents. An independent tester then showed it.

**How it showed.** After 40 top-ups, 535 of 1,200 fares were declined in Python, and 384 in TypeScript.

**Cause.** A token kept the payees of 16 credits, so that its text fits a header, and dropped the rest though they had not landed.

**Fix.** Those that the text has no room for stay in the token, by payee: at least the newest 65,536. The command's file keeps 1,000 of them, in the same format.

**Other ways.** Once credits are dropped, every fare could wait for all that its shard is owed. A gate's token is always full, so one stalled shard would then stop every rider.

**Cost.** Some megabytes for a client that pays very many accounts, and one more read before the next fare of each.

**What stays.** A token that is handed on as text, as over plain HTTP, still names 16. The balance on a receipt or in a list still counts as no read.

**Test.** `every_top_up_of_a_batch_is_awaited_in_a_token_its_copies_and_its_file` in the session tests, and `pay.test.ts`. The expected failure is beside the first.
