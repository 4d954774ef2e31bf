# A payer with enough money waited for strangers' credits (kiosks-3)

**Found by.** An independent tester of kiosks.

**How it showed.** One shard was stalled, and the token had over 16 credits. A payer with 10,000 paid 5,000. Its next fare, of 250, got `awaiting-credit` 28 times, and expired.

**Cause.** Our fix of [receipts-3](receipts-3-two-fares-at-once.md) added up all of a payer's recent fares: also the settled ones, and each copy.

**Fix.** A fare counts once, by its id, until it is settled. The next balance is then read from that height on.

**Cost.** An id is kept for up to a minute, for each fare that comes with such a token.

**Test.** `every_top_up_of_a_batch_is_awaited_in_a_token_that_was_handed_on_as_text`, in `crates/cli/tests/processes/top_ups.rs`.

The tester also read that a hold or a new card always waited with such a token, whatever the balance. It now counts as its deposit and what it reserves. The same test shows that.
