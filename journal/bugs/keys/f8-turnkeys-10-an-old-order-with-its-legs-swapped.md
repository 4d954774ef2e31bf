# An old order was paid again with its legs swapped (f8-turnkeys-10)

**Who found it.** An independent test of the clients.

**How it showed.** An earlier release paid a split invoice. After a recovery, another folder paid it again with the payees in another order.

**Cause.** Rows of rules 8 name an order by its legs as they were listed. Rules 9 looked under the sorted name and the asked one, and only the archive's search covered the rest. A new network's archive lacks the payment.

**Fix.** Rules 9 look under every order of up to four legs, as they already did for a row's terms.

**What stays.** With five legs or more, such an order is still known only as it was listed, or sorted. There are 40,320 orders of eight, which no block can try.

**Tests.** `an_order_that_rules_8_have_paid_…` in the chain's `owed.rs`.

**Cost.** Up to 24 more hashes and look-ups for a split order with a derived key. Fares have none.
