# Cards, holds and mandates in the ledger

**The problem.** The ledger had one operation, "A signs now and pays B". A lost card was lost money, a rider could empty a wallet before the exit,
and a split fare could pay one operator and not the other. [The rules](../../docs/payments.md) are P8 to P15.

## Options

| Question | Options | Chosen |
|---|---|---|
| Where do a split's routes go? | a list in one settlement; a new kind of record; one ordinary settlement for each leg | one for each leg. A settlement stays of fixed size, and memory, parcels, snapshots, load reports and read tokens count legs with no new code. In return, legs must stay together, and a receipt has a proof for each |
| How does an operation travel? | a path of its own; one enum of both | the enum, from the client's hedging to the block |
| Where do records hang? | a second tree in each bucket; the account's page | the page. A second tree costs each debit a second path, and one card would make its whole bucket unreadable for a verifier of format 4 |
| How does a proof grow? | a new type beside the old; a marker before the new field | the marker. A proof without records keeps its bytes |

## Holes in the design on paper

- **A stranger could read any balance.** An operation that comes late is `expired`, and V1 sealed the balance under the signature of whoever sent it. An expired operation now has no balance.
- **So could a back office,** from each capture. Only the owner and a card see one.
- **"The owner signs, or the key of the named authorization"** let a rider capture one unit of a hold with `close`, and so free it before the exit. A named record needs its own key.
- **A card's `Authorize` did not name the card.** One key may have two records, and a hold that was signed ahead came back to life if the key was authorized again. It now has the field `card`.
- **A stolen card could fill the account** with 15 holds of one unit, so that its successor could not tap in for two days. A card has at most 8.
- **Turns by signer gave a turn to every fresh key.** Admission now tries the operation, and one that would fail goes with the payers who cannot pay.
- **"M8 counts each leg" was not enough.** A leader that filled its room with debits of 8 legs would overshoot the rate eightfold, and lose its followers' votes. The pool hands out by weight, and so does a block's limit count.
- **`close` on a mandate** would have let a stolen back-office key cancel every mandate. Only the owner closes one.
- **One pad for several legs** would give the balance away if each leg sealed its own. All seal the last.
- **A jump of the clocks frees two limits,** not one: there and back.

Left as it is: a hold that is made while all clocks are far ahead may end far ahead. Cutting it to M3's `now` plus 48 hours would make the holds of
the first quarter of an hour after a long outage overdue at once. Its key can close it, and a thief could have spent that money anyway.

A test found one bug. A client that makes a receipt of ballots dropped the settlements after the last id that it awaited, and so a split's further legs. It then blamed an honest leader.

## Measured

`crates/cli/examples/card_cost.rs`: networks of two shards side by side, each at 2,500 fares a second with blocks 30 ms apart. Profile `measure`, four cores of a Xeon with IFMA that other work kept overloaded.
With cards, every wallet has a card and a mandate. Validators' µs a fare, as the mean of 8 or 10 rounds of 10 s. Only the figures of one row compare.

| Wallets | Build | Transfers, before | Transfers | Cards | Cards cost more |
|---|---|---|---|---|---|
| 40,000 | the first | 331.7 | 333.1 | 387.6 | 16% |
| 40,000 | records are fetched together and changed in place | | 347.9 | 404.8 | 16% |
| 180,000 | the same; two runs | | 333.8; 321.3 | 410.6; 389.4 | 23%; 21% |
| 180,000 | old records inline, and a count in each page | | 288.2 | 355.4 | 23% |

**A plain fare costs 0.4% more,** give or take 0.3, and the aim was 1%. **A card's debit misses its aim of 15%.** Clients and gateways are not counted, and 48 shards were not run.
Nor were plain fares from pages that have records.

Our first runs had 40,000 wallets, which leaves 2.4 accounts in a page, and flattered cards. A large network has 11. Neither change shows a gain that stands out from the noise,
though a profile showed the waits for memory in the look-up fall from 2.5 points to 1.3. Savings elsewhere came into the build between the rows, and made the transfers cheaper.
Without a fixed block interval the figures were useless: a shard with time to spare went from 320 to 600 µs and back by itself.

A profile of the third row, in points of a transfer's cost:

| Where | Points |
|---|---|
| hashing the page's digests, 64 bytes for each neighbour | 3.6 |
| fetching them and the records | 2.1 |
| hashing the records, and a body of 253 bytes a fare in place of 181 | 1.7 |
| allocating and freeing | 4.6 |
| counting records for health reports, which the last row no longer does | 1.6 |
| encoding, decoding and copying | 2.2 |

Not tried: a leg's place inside the operation, which saves an allocation (about 1 point, on paper); a byte's index in place of each neighbour's key (2); a small tree over the digests (4, for more memory).
The last two change the format.
