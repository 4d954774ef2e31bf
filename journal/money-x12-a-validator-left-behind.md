# Old keys mislead a validator that was left behind (money-x12)

**How it shows.** As in [money-x9](money-x9-three-keys-and-a-dropped-block.md), but one of B's honest validators is cut off from the moment that it has voted for the block
that is dropped. Two seats are replaced, and the thief has four keys. It shows that validator the seven votes. The validator takes the block as final, and attests it.
With that fifth signature shard A, which was cut off too, takes a credit whose debit never happened. Three keys would need two such validators.

**Cause.** The validator has not heard that keys have left, so it believes their certificate. Five who have not moved on are a quorum of the old committee.

**Why every fix has a price.** Take the thief's keys and the validators that were left behind, five in all, and let A hear only them. In one world all five are honest, nobody
was replaced, and the other two of B and governance are down. B must then go on, and A must take its credits in the end: see [money-9](money-9-money-from-old-keys.md#why-it-has-a-price).
In the other, the thief plays its part of that world. A and the validators get the same bytes, so they do the same, while the true B has gone another way.

That holds as long as B can replace a validator while A and two of its own are out of touch. Governance could replace none until all seven have answered, but then it could not replace one
beside another that is dead. Or it could first tell every shard to stop counting the key, and wait until all have heard, as it does for a [retirement](money-x10-a-retired-shards-keys.md).
One shard that is down would then stop all healing, and a liar would keep its seat meanwhile. Neither was tried. So this shows that safety would cost availability, and no more.

The block need not be one that was dropped, and the validators need not have voted for it. The five can make any valid block final among themselves.

**Test.** `nor_if_a_validator_that_voted_for_that_block_has_been_cut_off_ever_since`, in `client/tests/governed/standstills.rs`, is an expected failure.
