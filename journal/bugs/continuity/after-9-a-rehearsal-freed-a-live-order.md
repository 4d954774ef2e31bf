# A rehearsed recovery freed an order of the live network (after-9)

**Found by** an independent tester of recoveries.

**How it showed.** By reading. A folder that was used in a rehearsal forgot an order that the live network had paid after the cut.

**Cause.** `forget` deleted the earlier network's file, though the order was lost only to this recovery.

**Fix.** The files stay. An empty file in the folder's `void/` names the transfer, and the network in which it does not count. That holds for networks that continue that one too.

**Cost.** An old transfer that was never settled stays in `unsettled/`, where later networks pass over it.

**Test.** lost_orders.rs, `an_order_that_a_rehearsal_leaves_out_stays_paid_in_the_live_network`.
