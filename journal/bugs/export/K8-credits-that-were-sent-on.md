# A credit that a move sent on was counted twice, or missed (K8)

- **Found by:** a review of the documents.
- **How it showed:** in the new test, `4eb78bfe` let payees keep 4,717 of 5,200 credits that had landed.
- **Cause:** a credit was judged by its last place in a stream, and not by its first.
- **Fix:** it is traced back through the forwards that sources show. If the forward itself is lost, the credit is matched with a counted one of the same payee and amount
  that was on its way to that shard, and is listed as `credit-sent-on`.
- **Cost:** one look-up for each counted credit. A credit that two lost shards both sent on is not matched, and is listed as a debt.
- **Test:** `lost_tails::a_credit_that_a_move_sent_on_is_counted_once_whichever_shard_loses_its_tail`.
