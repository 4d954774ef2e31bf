# `drain`, given again half-way, said that the shard was drained (runbooks-8)

**How it showed.** It said "shard 1 is drained" of a shard with 8,190 buckets.

**Cause.** A shard has the role `Drained` from the moment of the decision.

**Fix.** Until a drain is done the role shows as `draining`, and a second `drain` is told so.

**Test.** `a_shard_is_not_called_drained_while_it_has_buckets`.

**Cost.** See [the page of the rule that it shares](runbooks-2-called-off-is-not-done.md).
