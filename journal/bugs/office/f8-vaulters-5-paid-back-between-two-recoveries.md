# A fare that was paid back between two recoveries was refunded again (f8-vaulters-5, f8-turnkeys-8)

**Who found it.** An independent test of the operator's tools, and one of the clients.

**How it showed.** A fare of the first network was paid back by hand in the second. In the third, `refund` paid it again.

**Cause.** Refunds and captures were looked for in the fare's own network and the present one.

**Fix.** `Earlier::since` gives every network from the fare's on, each with its archive, for `refund`, `give-back` and the refund service. `refund` takes `--old-database` more than once.

**Tests.** `recovered_jobs::a_fare_that_was_paid_back_between_two_recoveries_…`. `through_two_recoveries_…` now names both archives.

**Cost.** After two recoveries, an old fare's refund needs an archive of the network in between. If none is left, pay it back by hand.
