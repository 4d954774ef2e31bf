# One stalled shard holds up every replacement (K67)

**How it showed.** A review found it among the limits of progress. With three of one shard down, a dead validator of another keeps its seat. Rescues, retirements and the settling of moves wait too.

**Cause.** No key leaves until every shard has stopped counting it, or it could make money through that shard.

**Fix.** Open. The earlier design did not wait, and made money: [money-9](../money/money-9-money-from-old-keys.md#why-it-has-a-price) shows that no rule gives both. `admin go-on-without` takes the other side.

**Cost.** None.

**Test.** `a_dead_validator_is_replaced_while_another_shard_is_stalled`, in `governed/maintenance.rs`, is an expected failure.
