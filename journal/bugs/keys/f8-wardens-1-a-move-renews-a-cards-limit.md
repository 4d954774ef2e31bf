# A move at midnight renews a card's limit (f8-wardens-1)

**Who found it.** An independent test with a leader whose clock was 4 s ahead.

**How it showed.** A card with 100 a day spent more than 200 in two days, when its account moved around midnight.

**Cause.** A card's count began anew in any other period, also an earlier one. A shard's time never goes back by seconds, but the next shard's may be behind it.

**Fix.** Under rules 9, a period that begins within 10 s of the block's time, and has been used, counts as the present one.

**Test.** `a_move_to_a_shard_whose_clock_is_still_in_the_last_period_…` in the chain's `thieves.rs`.
