# A step's balances, authorizations and fingerprints go in one block (moves-x1)

**Found by** reading the fix of [stress-2](stress-2-moving-a-busy-payer-stops-its-shard.md), which bounded only the settlements.

**How it shows.** Governance sizes a step by the shard's reported weight, as if all buckets were alike. Buckets that hold far more than that still go in one block. No stop has been seen: it would take keys that were searched for to crowd a few buckets.

**Fix** (rules 7). As it obeys the order, the old owner weighs each bucket's accounts, authorizations and fingerprints, and lets only as many go as fit in twice `step_bytes`.
Governance takes a title for the start of a step, and orders the rest at once. No message or stored state changes its form. Both checkers cut a step by their own count.

**Not chosen.** Several titles for one order: a departure's stored form would change, and payers of the later buckets would be held back throughout.

**What stays open.** One bucket still goes whole, and credits that land between the order and the title are not weighed. A bucket could leave in parts, as it arrives: in the tree without an owner.
An export would then have to piece it together from two shards' cuts, and a mistake there loses money. That was not built.

**Cost.** A round through governance for each further part of a heavy step.

**Tests.** `no_block_hands_over_much_more_than_a_step_of_accounts`, in `chain/tests/chain/departures.rs`, was the expected failure, and now sees the move through. `nor_does_it_if_they_crowd_one_bucket` is one now.

**Mended** (rules 8). A crowded bucket [sends copies ahead](../../decisions/crowded-buckets.md). Both tests are ordinary ones.
