# Format 4

The fixes below change formats, or rules that all validators must share. So the version is 4, for the reason given under [format 2](format-2.md), and the same tests hold it.

**Cost.** There is no migration. A network of format 3 must stay on its build, or open anew from a file of its balances.
Its saved receipts need the old build too.

- A change of keys forgives the rejoins that three seats share, and those counts are part of the state ([muster-x33](../bugs/muster/muster-x33-the-last-two-that-saw-the-power-cuts.md)).
- Rejoins that wrong clocks have dated ahead count among those that are shared ([muster-x34](../bugs/muster/muster-x34-power-cuts-dated-ahead.md)).
- An added shard that has no directory yet goes by the governance in its charter ([stops-x30](../bugs/stops/stops-x30-an-added-shard-heeds-no-preview.md)).
- The archive's database has one more table and one more column, and its own format is now 3 ([clients-x33](../bugs/clients/clients-x33-silent-damage-to-the-archive.md), [clients-x34](../bugs/clients/clients-x34-damage-to-the-archives-other-tables.md)).
- The log has an end mark, in a file of its own ([disks-10](../bugs/disks/disks-10-the-end-of-the-log.md)).

## What all the fixes cost at rush hour

`d2e97d9`, from before the fixes of formats 2 to 4, and `4139cfd`, which has them all. They ran in turn on an idle 32-core machine with IFMA and one disk.
The checker passed all six runs.

    benchmarks/rush.py short --seed 54 --rtt-ms 20

| Rush hour, 20 ms apart | Before | After |
|---|---|---|
| Final a second | 59,935; 59,947; 59,940 | 59,905; 59,917; 59,917 |
| Median wait, ms | 67; 66; 66 | 82; 82; 83 |
| p99, ms | 93; 91; 91 | 146; 165; 218 |
| Longest wait, ms | 158; 146; 142 | 280; 314; 372 |
| Credits' p99, ms | 816; 816; 815 | 889; 896; 912 |
| Validators' CPU, µs a fare | 363; 357; 357 | 385; 383; 385 |
| View changes | 0; 0; 0 | 0; 0; 1 |

Throughput is as it was. The median rider waits 16 ms longer, p99 has about doubled, and validators use 7% more CPU.

We have not separated the fixes' shares. The likely cause of the longer waits is the [second sync](../bugs/disks/disks-10-the-end-of-the-log.md#cost), since 343 logs share one disk here.
But an hour earlier, with seed 53, one run with that sync had a p99 of 110 ms, one without it 108 ms, and one of `d2e97d9` 90 ms.
