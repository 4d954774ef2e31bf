# A step's balances, authorizations and fingerprints go in one block (moves-x1)

**Found by** reading the fix of [stress-2](stress-2-moving-a-busy-payer-stops-its-shard.md), which bounded only the settlements.

**How it shows.** Governance sizes a step by the shard's reported weight, as if all buckets were alike. Buckets that hold far more than that still go in one block. No stop has been seen: it would take keys that were searched for to crowd a few buckets.

**Fix.** None has been tried. The old owner could end a step early, and title the rest later. Governance takes the first title for the whole step, though, and both checkers expect one title.
One crowded bucket would still go whole, since its balances cannot go ahead while it is served.

**Test.** `no_block_hands_over_much_more_than_a_step_of_accounts`, in `chain/tests/chain/departures.rs`, is an expected failure.
