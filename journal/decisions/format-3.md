# Format 3

The fixes below change formats, or rules that all validators must share. So the version is 3, for the reason given under [format 2](format-2.md), and the same tests hold it.
An independent review found those tests as strict as before, except that two no longer tried the version just before this one. They do again.

**Cost.** There is no migration. A network of format 2 must stay on its build, or open anew from a file of its balances.
Its saved receipts need the old build too.

- The voting state holds the token of the rejoin that cleared it ([money-x38](../bugs/money/money-x38-a-rejoin-on-another-branch.md)), and the signers for whom a muster has cleared it ([muster-x30](../bugs/muster/muster-x30-a-muster-of-the-old-keys.md)).
- A health report, an order to seat and the voting state may hold a standby's nonce ([stops-x1](../bugs/stops/stops-x1-a-newcomer-in-doubt.md)).
- Validators have two more messages, `AmSpare` and `StillSpare` ([stops-x2](../bugs/stops/stops-x2-founders-in-doubt.md)).
- A standstill begins at 15 s, and voters hold it against their clocks ([stops-x3](../bugs/stops/stops-x3-a-leader-hid-a-standstill.md)).
- A shard takes nothing from one whose key it has set aside, and governance's state lists its own keys that are leaving ([money-x32](../bugs/money/money-x32-an-emptied-validator-attests-a-false-branch.md)).
  The rules for setting a key aside and counting it again change too ([money-x60](../bugs/money/money-x60-credits-waited-for-a-shard-that-never-started.md), [money-x61](../bugs/money/money-x61-a-seat-and-a-rescue-waited-for-each-other.md)).
- A shard heeds other previews than before ([money-x40](../bugs/money/money-x40-three-keys-behind-the-directory.md), [meet-x7](../bugs/money/meet-x7-a-preview-after-a-missed-change.md), [stops-x12](../bugs/stops/stops-x12-a-change-that-nobody-counted.md)).
- Governance takes a shard's word only for its own seats ([money-x42](../bugs/money/money-x42-a-shard-that-spoke-for-others.md)).
- A shard reports a validator only for the rejoins beyond those that three seats have ([muster-x32](../bugs/muster/muster-x32-power-cuts-replaced-a-sound-shard.md)).

## What the fixes cost under load

`346ba74`, the last of format 2, and `233c9fa` ran in turn on an idle 32-core AMD EPYC without IFMA. The checker passed all six runs, and no view changed.

    benchmarks/rush.py short --seed 52 --rtt-ms 20 --shards 24

| Half of rush hour, 20 ms apart | Before | After |
|---|---|---|
| Median wait, ms | 77; 72; 66 | 77; 69; 67 |
| p99, ms | 112; 100; 86 | 112; 92; 87 |
| Credits' p99, ms | 621; 616; 609 | 619; 613; 608 |
| Validators' CPU, µs a fare | 653; 662; 596 | 659; 663; 615 |

The differences are within the spread of the runs. These runs replace no validator and reboot nothing, which is where the fixes add waits. Each page has those.
