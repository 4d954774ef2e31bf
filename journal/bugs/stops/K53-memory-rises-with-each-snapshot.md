# Memory rises with each snapshot (K53)

**Found by** the developers: 5 to 25 MB a snapshot, [with 6,250,000 wallets](../../measurements/large-shards.md), and no end in eleven minutes.

**It is mostly the allocator.** A build that counted the bytes in use logged them after each snapshot, with 500,000 wallets, 300 fares a second, and a snapshot every 30 s.
From the fourth snapshot to the thirtieth they went from 35.4 to 36.5 MB. That is 4.6 bytes a fare, which fits the tombstones (M9), and those have a limit of 19 MB.
The last ten snapshots added 1 MB, of which tombstones explain 0.4. The rest was not traced. The process held twice as much as it used: 67 MB at the fourth, 75 at the twentieth, and 77 at the fortieth.

**Where it ends.** The release build had 1,500,000 wallets and 600 fares a second for 41 minutes, before there were tombstones. These are the means of its seven validators:

| Snapshots | 0 | 3 | 8 | 17 | 27 | 37 | 49 |
|---|---|---|---|---|---|---|---|
| Anonymous memory, MB | 105 | 125 | 132 | 140 | 142 | 145 | 148 |

So each adds less than the last: a quarter of a megabyte by the end. That run did not show it stop.

**Cause,** inferred. A page of accounts that changes during a save is copied. The old copies are freed one by one, and leave holes that are used again but not given back.

**Fix.** None is needed. [Sizing](../../../docs/sizing.md) allows for it.
