# Declined with a top-up's receipt in hand (known-10)

**How it shows.** A top-up is final in its payer's shard. The rider taps before the credit has reached the rider's shard, and is declined.

**Why it is open.** The decline is true of the rider's shard, and moves no money. That shard receives the same messages whether or not a debit has become final
elsewhere. To tell, it would have to hear from every other shard before each decline, and any stalled shard would hold those up; or a fare would have to
carry the rider's read token, which a card does not have.

**What wallets do.** They read their balance with the top-up's token before they call it usable. [gateway.md](../docs/gateway.md#paying), cli.md and the SDK's README say so.

**Tests.** `crates/client/tests/governed/top_ups.rs`: the decline is expected to fail, and the advice passes.
