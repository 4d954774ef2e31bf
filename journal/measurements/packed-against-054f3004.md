# Why packed validators cost more than `054f3004`'s

In packed rush hour, `32b0f75c`'s validators took 5 to 8% more CPU than `054f3004`'s, and 39.5 GB at their peaks for 31.5. **Most of both is [saving changes](../decisions/saving-changes.md), and a quarter of the memory is code that the machine holds once.**

One shard of 625,000 wallets took 1,250 fares a second, with blocks 30 ms apart. The release builds ran at once on eight cores of a busy Xeon with IFMA, by [side_by_side.py](../trials/side_by_side.py). Each row is one run.
Cells give a fare's CPU in µs, and one validator's peak in MB. The first changes are saved after 4 to 12 MiB of log, which takes about half a minute.

| Load | `054f3004` | `32b0f75c` | `77ee07ed` | With changes merged by bucket |
|---|---|---|---|---|
| 15 s, 10,000 wallets | 177; 57 | 181; 67 | | |
| 30 s | 195; 90 | 201; 115 | | |
| 45 s | 182; 93 | 194; 128 | 190; 129 | |
| 60 s | 183; 95 | 197; 140 | | |
| 60 s, and no whole snapshot is ever due | 183; 95 | 197; 139 | | |
| 60 s | 190; 96 | 210; 136 | 221; 140 | 212; **127** |

The second row, times 343, is 31.0 and 39.3 GB.

- **6.5 MB is the program's code,** which each process counts.
- **About 5 MB is there from the start.** That was not traced.
- **The rest comes with the first saved changes,** and so does most of the CPU: the gap is 2 to 3% before, and 7 to 10% after. We infer that from its timing, since they cannot be turned off.
  Merging them built one table of all changed accounts. It now goes by bucket, which takes 13 MB off the peak. About 20 MB of heap remain. We suspect freed memory that the saving thread's allocator keeps, and did not try to collect it.

**The bug fixes between `32b0f75c` and `77ee07ed` show no cost to a fare:** 2% less in one run and 5% more in the other, which is this machine's noise. These runs have no gateway, card or archive.

**The 2,270 fares that were refused or unanswered during a drain were not reproduced.** On the virtual clock, four shards on two processors drained one of 250,000 wallets, and `32b0f75c` and `77ee07ed` each paid all 69,958 fares. The full size was not run again.
