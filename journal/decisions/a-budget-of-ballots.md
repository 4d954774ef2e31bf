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

## What it gains

On the virtual clock, with the loads of `sim/timed/packets.rs`: one shard in four sites, and one seed. Gateways bring a shard's share of 100,000 a second, with 2 ms of jitter.
Cells give the packets a fare, to gateways and between validators, and then p50 / p99 in ms. `77ee07ed` also has [fewer second rounds](fewer-blocks-on-a-wide-network.md).

| Through | `32b0f75c` | `77ee07ed` |
|---|---|---|
| 6 gateways | 2.6; 1.6; 50 / 65 | 1.8; 0.6; 50 / 64 |
| 28 | 5.6; 1.4; 51 / 66 | 1.6; 0.7; 59 / 90 |
| 100 | 6.3; 1.2; 52 / 71 | 1.9; 0.6; 60 / 89 |
| 100 clients that always subscribe, at 6,000 a second | 12.1; 1.3; 43 / 50 | 2.3; 0.4; 47 / 72 |

By itself, an earlier form of the budget took 28 gateways from 5.8 packets to 2.5, and 100 from 6.6 to 2.8.
**These links never fill, so the waits show only the price:** about 24 ms of p99 through 28 gateways, on a network that could have carried every ballot.

No setting became needless. `shortest_block_interval_ms` still fixes the spacing for measurements, and saves processors that are paid for by use.
