# After a page of events, a read lacked a split fare's later legs (f8-record-4)

**Found by** an independent check of clients' requests.

**How it showed.** `events` showed a debit as paid. With two shards cut apart, a read with that page's token lacked the credit of its second leg.

**Cause.** The token was made of the page's rows, and an operation's row is its first leg.

**Fix.** `events_and_token` makes it of all legs, for the gateway and the command alike.

**Test.** `answers_then_reads::no_read_lacks_a_payment_…`.

**Cost.** None.
