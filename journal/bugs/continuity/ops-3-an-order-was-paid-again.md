# The same order was paid again after a recovery (ops-3)

**Who found it.** An independent tester of the operator's tools.

**How it showed.** Two orders of 1,000, each run again from the same `--state` folder, paid 4,000.

**Cause.** An order's name holds its network's id.

**Fix.** The order is looked for under every earlier network too. For a genesis of version 5, those are guessed from the folder's read tokens. `pay --resend` settles the
old transfer by the old archive and the cut, and frees the order if no money moved. The default folder lies inside the network's, so `init` copies its orders.
A close is left out of all this: a recovery may have lost it, and it is always safe. The first version also refused a capture that was lost, as an existing test showed.
Its hold is open again then, so a reading frees that order.

**Other ways.** Names without the network would have voided stored folders, and joined a rehearsal with the real network.

**Cost.** One more look at the disk for each earlier network.

**Test.** `continuity::each_order_is_paid_once_across_two_recoveries_whatever_became_of_it_before`.
