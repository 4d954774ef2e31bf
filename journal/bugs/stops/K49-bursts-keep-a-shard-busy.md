# Bursts keep a shard saying `busy` below its rate (K49)

**Found by** a review of the [design for overload](../../decisions/overload.md), by reading.

**How it showed.** After one overload, batches of over 800 fares that came four times a second were cut short for good, though they were well within the rate.

**Cause.** A queue stood until nobody had been refused for 250 ms. Each batch was cut because the queue stood, and the queue stood because a batch was cut.

**Fix.** A queue also stops standing when all that was admitted is final, and no block has been made for 20 ms.

**A mistake on the way.** At first an empty queue was enough. But a leader that is short of processor time sees its fares in batches with such gaps, so its queue never stood, and those served waited 574 ms.

**Cost.** An overload that comes in bursts, with lulls between them, has those served wait for up to a second.

**Tests.** `batches_within_the_rate_are_paid_though_they_follow_an_overload`, on the virtual clock, and `a_burst_gets_in_whole_after_a_lull_…` in `flow`.
The other half of this finding, leaders that a long overload deposes, is [N4](N4-a-long-overload-changes-leaders.md).

**Seen to fail** without the fix: the first gave up a third of its fares, at 60% of the rate.
