# A lost network's feed waits at a credit without its debit (feeds-x1)

**Found by** a review. It is so, and is **not changed.**

The feed gives each movement once, with its payer and reference. An archive cannot tell a lost network from a shard that is down, so to pass the credit would lose those for good in a mere outage.
Nothing false is said: the page's `as_of` stops there. `history` lists that credit and all after it, and the feed goes on from the credit's cursor. The runbook now says so.

**Test.** `history_gives_all_that_follows_the_credit_…`, in `processes/lost_tails.rs`.
