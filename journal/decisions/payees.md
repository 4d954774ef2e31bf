# Refusing a payee that is off the curve

**Problem.** About half of all 32-byte strings are not points of the curve, so no secret key can exist for them. Address
parsers refused such a payee, but blocks did not. A client that built a transfer from raw bytes got `paid`, and the money could
never be spent. We had left that, because the check is a square root in the field, for every fare at each of seven validators.

**Options.**

1. *Check when the payee's account is first created.* That happens in the payee's shard, and for 98% of fares that is not the
   payer's. By then the payer holds a receipt that says `paid`. The money would have to be sent back, and nothing is ever
   refunded (X2).
2. *Check only at the door.* A lying leader could still put the transfer in a block, after its client was told `invalid` (M4).
3. *Check in every block.* Simple and exact, but 4 to 6 µs a fare at each validator.
4. *Check in every block, behind a cache.*

**Choice.** The fourth. The check is part of a transfer's form, so the client, the gateway, the door and every follower use one
function. The cache holds whole keys, and only those that passed. It can therefore change how long the answer takes, but not the
answer, and validators need not agree on what it holds. It has 4,096 sets of four keys, which is 512 KiB for each thread that
checks transfers. Each set drops the key that was used least recently.

**Cost.** `cargo run --release -p ridgeline-protocol --example payees` gives the nanoseconds that the check of one transfer's
keys takes. These are the best of five runs, on a machine that other work kept overloaded:

| Payees | Before | Always checked | Behind the cache |
|---|---|---|---|
| 9,000 merchants, Zipf, as in rush hour | 36 | 5,962 | 79 |
| 9,000 merchants in turn | 31 | 5,241 | 773 |
| a new payee each time | 36 | 4,426 | 4,476 |

So a fare of rush hour costs seven validators about 0.3 µs more, where the plain check would have cost them about 40. This loop
keeps the table in the processor's cache. A real validator will often fetch the set from memory; we did not measure that.

**What remains.** A payment to a new payee costs the whole check. A client can force that on purpose. So a
transfer that is refused at the door is charged to its connection's allowance (M7). And the other half of all wrong bytes are on the curve,
and just as unspendable: only the checksum of an address as text protects against those.
