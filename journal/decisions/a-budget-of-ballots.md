# A budget of ballots

**The problem** ([U22](../bugs/stops/U22-ballots-fill-the-links.md)). A gateway [asks for ballots](ballots-for-many-gateways.md) once its receipts take 60 ms, and a leader named any number of those that asked. So a slow link brought more packets, and they made it slower.
With 28 gateways at 100,000 fares a second, 1.4% of fares were given up.

## What was chosen

- **A block may always name six clients.** More come out of a budget of 1,200 a second. That falls to four for each interval that the pacer's queues ask for, and a full link is such a queue, since it delays votes. So under any pressure it is six a block.
- **Those that wait longest come first.** A client tells its wait without ballots in the low byte of its name, at most once a second. Validators match names without that byte, so a new wait loses no ballot in flight.
  It needs no new message. A client of `32b0f75c` has a random byte there, and so a random place.
- **If not all fit, only those are named who wait an eighth longer than any that is left out.** Ballots for the others would not move the p99. Where all wait alike, as on a packed machine, nobody is named, as before.

A client that overstates its wait takes another's place, which costs that one a trip. Before, it could switch off everyone's ballots on a busy shard by being the seventh.

## The options

| Option | |
|---|---|
| One fixed rate | The table of waits needs 975 names a second, for twelve clients with blocks 5 ms apart. The run that filled the links had about 920, by its spacing. No rate parts the two |
| One fixed number a block | Closer blocks then name more in all, up to one for each fare |
| Gateways ask only for their share, and never for their wait | Eight gateways would get none, and the farthest site's fares would take 60 ms of trips for 33. It also bounds nothing that other clients ask |
| The most fares in the block come first | Not built. With equal gateways that is a lottery, and the p99 stays that of the far site without ballots |
| Nobody is named once votes are half a round trip late | Built. On full links it served 4% more, but only 6 of 12 seeds kept a short queue, for 8 |
| A validator in each site gathers the votes, and gives its gateways one certificate | Not built. It would give every gateway three trips, for 18 more packets a block. It needs a new message, and a validator beside each gateway. This is what we would try next |

## What it gains by itself

On the virtual clock: one shard in four sites, at its share of 100,000 a second, with syncs of 2 ms and 2 ms of jitter. One seed. A packet to a gateway is a ballot or a receipt.

| Gateways | `32b0f75c`: packets to gateways, a fare; p50 / p99 | With the first budget alone | With [fewer second rounds](fewer-blocks-on-a-wide-network.md) too |
|---|---|---|---|
| 28 | 5.8; 51 / 66 | 2.5; 56 / 84 | 1.7; 57 / 88 |
| 100 | 6.6; 52 / 69 | 2.8; 57 / 88 | not run |

Those links never fill, so the table shows the price, and not what is spared. The first budget had one rate for each band of pressure. Receipts still grow with the gateways, up to one packet a fare.

No setting became needless. `shortest_block_interval_ms` still fixes the spacing for measurements, and saves processors that are paid for by use.
