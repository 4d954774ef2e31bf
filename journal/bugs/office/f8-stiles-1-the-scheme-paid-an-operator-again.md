# The scheme paid an operator again, or never again (f8-stiles-1, f8-stiles-5)

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway left one settlement out of a page, and the railway had 900 for 550. After a recovery every read was `stale`, and every settlement `key-reused`.

**Cause.** What an operator had had was summed from the archive's list, and was also the next payment's key. The books kept the old network's read token.

**Fix.** The books keep that sum, and count only what the ledger has confirmed. Before each payment the ledger is asked whether the next key is used. If so, the archive's amounts are tried under it, which can pay nothing, and a repeat proves one. So restored books, and those of the last release, catch up. In a new network the books drop their token, and keep the old network's refunds.
A mandate's `total` would have been simpler, but it bounds the operators to 16, and does not know the keys that are used already.

**Test.** The scheme's `test_no_list_of_a_gateway_…` and `test_the_books_go_on_…`.

**Cost.** One declined payment for each operator in each run. A hidden refund still overpays by that refund, until a true list nets it off. Books that lack a settlement whose key has lapsed, or whose archive is lost, are refused.
