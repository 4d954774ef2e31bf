# What the fixes of format 2 cost at rush hour

`d2e97d9`, from before the fixes, and `489291b`, which has the muster, the exchange of clocks and the new suspicion of leaders. They ran in
turn, three times each, on one otherwise idle 32-core AMD EPYC **without IFMA**. Such a machine is saturated at rush hour on either
commit, so these are figures of overload. Some smaller fixes came later, among them [one](../bugs/leaders/leaders-x9-steps-that-did-not-count.md) that deposes leaders sooner.

    benchmarks/rush.py short --seed 51 --rtt-ms 20
    benchmarks/rush.py double --seed 51

Each cell has the three runs. The checker passed all twelve.

| Rush hour, 20 ms apart | Before | After |
|---|---|---|
| Final a second | 57,200; 59,361; 59,203 | 58,214; 59,364; 59,070 |
| Median wait, ms | 395; 258; 268 | 364; 246; 292 |
| p99, ms | over 1% unanswered; 1,052; 1,107 | over 1% unanswered; 1,109; 1,387 |
| Credits' p99, ms | 2,078; 1,940; 1,953 | 2,930; 2,532; 2,743 |
| Validators' CPU, µs a fare | 450; 433; 437 | 449; 433; 439 |
| View changes | 1; 1; 1 | 147; 144; 144 |

| Twice rush hour for 15 s | Before | After |
|---|---|---|
| Final a second, meanwhile | 64,426; 73,726; 74,106 | 65,752; 68,362; 70,256 |
| Median wait from 3 to 10 s afterwards, ms | 217; 151; 162 | 292; 218; 190 |
| Fares without an answer in those 7 s | 1,977; 619; 186 | 5,005; 897; 4 |
| View changes | 8; 12; 15 | 203; 200; 195 |

Throughput and CPU at rush hour are as they were. Under twice the load the median run finalized 7% fewer fares, which is within the
spread of the old runs. The clear costs are that an overloaded shard changes its honest leader three or four times
([known-1](../bugs/leaders/known-1-a-leader-that-serves-only-its-followers.md)), and that the slowest credits take about 0.8 s longer.

## Without overload, and with the later fixes

`d2e97d9` again, and `2f478bc`, in which [slices are attested](../bugs/money/money-x9-three-keys-and-a-dropped-block.md) too. They ran in turn on an idle 32-core AMD EPYC, with half the
shards and the same load on each. The checker passed all six runs, every fare was paid, and no view changed.

    benchmarks/rush.py short --seed 52 --rtt-ms 20 --shards 24

| Half of rush hour, 20 ms apart | Before | After |
|---|---|---|
| Median wait, ms | 71; 70; 69 | 68; 67; 67 |
| p99, ms | 98; 93; 92 | 92; 88; 88 |
| Credits' p99, ms | 612; 607; 604 | 611; 611; 608 |
| Validators' CPU, µs a fare | 575; 564; 530 | 634; 618; 607 |

Validators use about 10% more CPU, and riders wait no longer.

The same again with `5a4269d`, which has the later fixes against old keys too. The checker passed all six runs.

| Half of rush hour, 20 ms apart | Before | After |
|---|---|---|
| Median wait, ms | 70; 71; 70 | 95; 70; 68 |
| p99, ms | 92; 95; 92 | 182; 98; 91 |
| Credits' p99, ms | 605; 608; 606 | 702; 611; 614 |
| Validators' CPU, µs a fare | 540; 551; 532 | 666; 642; 650 |
| View changes | 0; 0; 0 | 48; 0; 0 |
| Time that the machine's cores waited for their host, s | 56; 37; 8 | 164; 7; 5 |

Validators now use about 20% more CPU than before the fixes. We have not looked for which fix added the rest. In the one slow run the host held the cores back, which is the likely cause of its view changes.
