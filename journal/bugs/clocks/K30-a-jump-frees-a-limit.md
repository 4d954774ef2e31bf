# Each jump of the clocks frees another period's limit (K30)

**How it showed.** A review found it in the guarantees, which also say that safety needs nothing of clocks. A card with 100 a day spends 100, again once the shard's clocks are two days ahead, and again when they are put right. It takes three wrong clocks in one shard.

**Cause.** A record keeps only its latest period, and starts afresh in any other.

**Fix.** Open. A shard cannot tell the jump ahead from an outage ([clocks-x1](clocks-x1-expired-and-run-once.md)). The jump back could be refused, by never leaving the highest period. But a card that was used while clocks were a year ahead would then have one day's limit for that year.

**That was tried,** as `>=` for `==` in `Authorization::remaining`. The card spends 200, and not 300, so the jump ahead still breaks its limit. And `clocks_that_are_ten_years_ahead_…` fails, as its card stays over its limit
once the clocks are right, which breaks P143. So it was not kept. P143 itself allows one period's limit for each jump.

**Cost.** None.

**Test.** `clocks_that_jump_ahead_and_back_free_no_further_limit`, in `chain/tests/chain/authorizations.rs`, is an expected failure.
