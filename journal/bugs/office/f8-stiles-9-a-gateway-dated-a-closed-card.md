# A gateway decided until when a closed card was good (f8-stiles-9)

**Found by** an independent test of the clients and connectors.

**How it showed.** With a false end or a false key in the archive's record, `cardStatus` gave a wrong time and no error.

**Cause.** Only the close was proven.

**Fix.** The key, the kind and the end come from the receipt of the operation that made the card, unless the gateway is trusted.

**Test.** `office.test.ts`: a gateway changes neither the key nor the end of a closed card.

**Cost.** One more look-up. A closed card of a network before a recovery has no receipt here, and needs a `trustedGateway`.
