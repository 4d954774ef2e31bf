# A credit that two lost shards sent on is paid twice (export-x1)

**Found by** a review. It was reproduced in the export's own code, and not on processes: a credit must be on its way during two moves of one bucket.

**Cause.** A landed credit without its debit was matched only with counted credits that were on their way to its sender. So the payee got it twice, at the bearer's cost.

**Fix.** If its sender has handed buckets over in lost blocks, it is also matched with those on their way to another such shard. The row is a `credit-sent-on`, which a receipt can still claim.

**Test.** `a_counted_credit_that_two_lost_shards_sent_on_is_not_paid_again`, in `export/streams.rs`.
