# A word to go on without a shard lasted until its next outage (money-x33)

**How it showed.** In an independent review of [money-9](money-9-money-from-old-keys.md). The operators say `admin go-on-without` when shard A is back already, and nothing is waiting any more. A runs well for a minute, and is then cut off.
Three seats of B change hands without waiting for it, and their keys make money through A. The operators had no reason to guard those keys.

**Cause.** The word lapses when the shard shows a later directory than that of the command. If the directory did not change, there was none to show.

**Fix** (X5, `governance/act.rs`). The command makes a new version of the directory. So the word lapses as soon as the shard and governance hear each other.

**Test.** `a_word_to_go_on_without_a_shard_that_is_heard_…`, in `client/tests/governed/standstills.rs`.

**Cost.** One more change in every stream for each such command. The word cannot be given ahead of an outage.
